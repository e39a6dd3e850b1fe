# L12: a resolution replaced rows that no log kept

**Found by** the testers of conflicts, histories and leads.

| Symptom | Cause | Fix |
|---|---|---|
| `other_replaced_rows` lacked rows of `ON UPDATE` actions, and rows that row security hid | The resolution predicted its cascades, as the caller, from the `ON DELETE` actions | The capture triggers log each replaced row while `rowship.resolving_conflict` is set. That covers partitions, triggers and merges too |
| An evicted winner was logged as a delete, and a kept delete did not delete it (W6) | The winner was sought only in the table | `evicted_winning_row`; the resolution's trigger deletes the evicted row |
| Only the resolving office listed the conflict, and none after its rebuild | Each office derives its entries, and one that applied the collision with its resolution derived none | The entry replicates as row -1 of `rowship.replaced_row` |
| The second of two simultaneous resolutions got `23505` (W6) | The state was read without a lock | `ON CONFLICT DO NOTHING`, then a second reading |

Row -1 has `keep = 'winner'`, so release 0.2.0 stores and ignores it; a new replicated table would have had to wait for all offices. The
upgrade publishes the closed entries of the office's earlier resolutions. Extending the prediction was rejected, because it must refuse
under row security and cannot see triggers. Any role can set the variable, so the triggers log only for a resolution of the same transaction.

**Limits.** Deferred triggers run after the resolution, and a bulk of automatic merges without cascades logs only its winners. An entry whose
JSON exceeds the row size limit is not replicated. The case `resolution_with_deferred_trigger` shows the first limit, which stays open as L12.

**Tests.** Five in `ResolutionIT`, from `logsTheRowsThatAnUpdateCascadeChanges` on.

**Cost.** Each `UPDATE` and `DELETE` statement reads one setting. Keeping a loser replicates a second copy of it. Values of user-defined types
in `other_replaced_rows` are text, because their casts to `json` would run as the agent's role.
