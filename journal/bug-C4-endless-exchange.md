# C4: a first copy or an exchange never ended

**Found by** the testers of snapshots, of reports and of known issues.

| Trigger | Cause | Fix |
|---|---|---|
| A partial index on `varchar_column IN (...)` | The printed definition changes when it is parsed again, so the shadow's index never matched | A shadow's `index_<OID>` is compared by the definition of its original, and by its own physical properties |
| Any other failure of an in-place first copy's shadows | Only a collision or a rejected row turned them off | Each failure does, and so does a table lock that 20 attempts do not get |
| A cancelled statement of a worker | The exchange continued, and waited for the failed task's connection | `ConnectionWorkers` fails each later call, so the exchange starts again |
| A report, a transaction in any database, a stopped standby, swaps under a deferrable constraint | The fallback applied only while nobody was writing | After 45 s of delay, or twice the estimated time in place, the snapshot is merged in place |
| A `CONNECTION LIMIT` | Only `max_connections` was counted | The database's and the role's limits count too |
| pglogical refuses each `DROP` | The fallback began by dropping the shadows | A probe refuses the exchange before it creates any, and a failed drop is only logged |

`RetryDelay` lets the delay after a failed merge of a snapshot, or of conflicts, grow to nine times the attempt's duration, up to a
minute. Cheap attempts, such as those that wait for a migration, still run each second.

**Failed attempt.** Pairing the indexes by name alone broke a test that builds its own shadow, so the definition stayed in the signature.

**Tests.** `ExchangeFallbackIT`, `ExchangeLayoutIT`, `RetryDelayTest`, `MergeCostsTest`.

**Cost.** After a long delay, writers of the snapshot's rows now wait for a merge in place. Before, they never waited, and the
office never caught up.
