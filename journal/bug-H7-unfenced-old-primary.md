# A reachable old primary was not fenced

**Found by** the tester of the operator's tools, in [the fix of H6 and H7](bug-H6-H7-second-database.md). In both cases the old server kept accepting writes, and nothing was logged.

| Trigger | Cause | Fix |
|---|---|---|
| `join` in the office's directory | The agent dialed the old server with its new password, and took the refusal for another database | `join` keeps the replaced login until no database is left to fence. A refusal of all logins is a warning |
| `chown -R` of the old data directory | The time of the last status change of `PG_VERSION` is part of a database's identity | A database with the same lineage and timeline also counts if it has the agent's last start on record |

**Test.** `FormerDatabaseIT.oldPrimaryIsFencedAfterAJoinAndAChangeOfItsFileModes`.

**Cost.** A backup from that last incarnation is fenced too, if it is restored at the old address before the agent has reached any server there.

**What remains.** An agent that starts on an unfenced old primary after `chown` takes it for a restored backup.
