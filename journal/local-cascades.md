# A foreign key keeps its actions on a local table (L260, T260)

**Problem.** The fix script removed a key's actions and stored them in a trigger. The trigger then had to guess whether a later
key was the same one, by [name and comment](bug-L260-cascade-along-another-key.md). A wrong guess deleted local rows.

**Design.** The key keeps its actions, so the catalog is their only record. PostgreSQL performs them for local changes. One
trigger for each pair of tables fires only in the replica role, and performs what the keys between them state at that moment.

| Option | Why not |
|---|---|
| The applier runs each action as one statement for a batch | A model took 0.2 s for 50,000 parents, against 8 s. But the agent would need write privileges on local tables, chains of local tables need the origin role, and exchanges and repairs would each need the step too |
| A statement trigger with transition tables | One apply statement deletes and updates. If it frees a unique value and gives it to another row, the order of the two statement triggers decides whose children are deleted |
| `ENABLE REPLICA` instead of `ENABLE ALWAYS` with a condition | An office of 0.3.0 recognizes only the latter, and would allow key updates during a rolling upgrade |

A local move between partitions now cascades as PostgreSQL does, so the trigger that refused it is gone. In the replica role, a
delete that an update action causes is such a move, and performs no action.

**Upgrade.** A key that has the comment of 0.3.0 gets its actions back. One without it is ambiguous, and keeps only its own.
That can end a cascade after a dump without comments, but then a local delete fails and an applied one is reported. A trigger
of 0.2.0 has only the key's name, so a key that was created again under 0.2.0 gets the old action.

**Open.** An applied delete still queries the catalog for each row (T260). Only local changes are free of that.

**Tests.** `FixScriptIT`, `InternalWriteIT`, `CascadeUpgradeIT`.
