# Retention

## The log's budget

Deleting only what every neighbor has lets one absent depot fill its hub's disk. The floor and the state transfer already
handled a peer behind the log, so the budget is one more bound on the same deletion. It is in bytes, not in days, because
the disk is the limit. An office's own segments are exempt until some neighbor has them: they may be its only witness of a
rollback, and a retired office can hand over nothing else.

In the soak below, the hub logged about 26 MB a minute, and would have reached 200 MB. With a budget of
32 MB, it levelled off between 50 and 67 MB. The difference is about one autovacuum interval of traffic.
`rowship.knowledge`, which gets a row for each apply transaction, stayed at or below 1.2 MB.

## Resolved conflicts

The first idea was to delete the resolution at the head office and let its tombstone drive the deletion of the conflict
everywhere. The conflict would show as open between the two steps, and the tombstone is as large as the resolution. So the
resolution stays, and each office deletes by its own clock.

A deleted head is safe only if it can never win again, and if the state transfer's rule for omitted rows still holds. That
rule removes heads whose version is below that of a missing base. On a protected row, the winner can have a lower version
than a loser, so those heads stay.

## Closed incarnations are not bounded

Replacing an office's closed incarnations by one "all earlier ones are complete" marker needs proof that no backup holds
an unshipped change of one of them, and a restore can always produce one. The marker would skip that change silently. At 40
offices with 50 starts a year each, the first message of a link grows by about 30 kB a year.

## A full disk

Tried with a hub's data directory on a 200 MB tmpfs, filled to the last byte, under 2,000 updates a second for 15 seconds.
The agent reported the error, resumed when the filler was deleted, and `verify` found the three copies identical. The
write-ahead log had a preallocated file, so a PostgreSQL panic was not exercised. `RetentionIT` injects the same error with a
trigger, because mounting needs root.

## A soak of release 0.1.0

Four offices on one 32-core machine ran 2,900 updates a second for 8 minutes, on 20,000 rows of about 200 bytes, with
`pgbench --rate`. One depot was cut off throughout. `recent_log_bytes` was 8 MB and `max_log_bytes` 32 MB.

| Size of the schema `rowship` | 1 min | 2 min | 3 min | 4 min | 5 min | 6 min | 7 min | 8 min |
|---|---|---|---|---|---|---|---|---|
| The absent depot's hub, MB | 27 | 53 | 62 | 66 | 67 | 63 | 63 | 54 |
| A connected depot, MB | 31 | 40 | 40 | 42 | 39 | 41 | 34 | 32 |

After the link healed, the absent depot took a state transfer, and `rowship verify` found all copies identical.
