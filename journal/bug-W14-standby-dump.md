# W14: the truncation of an outbox table cancelled a dump on a standby

**Found by** the tester of reports.

**Symptom.** With `hot_standby_feedback` and 50 inserts a second, replay waited for `rowship.outbox_0`, and then ended `pg_dump`.

**Cause.** A standby replays the `ACCESS EXCLUSIVE` lock of `TRUNCATE`, and the agent looked only for local dumps.

**Fix.** While a standby sends feedback, the agent does not lock or truncate an outbox table. The existing sweep deletes the captured
rows every 30 s. As for an exported snapshot, truncation resumes when the outbox reaches 1 GiB, so that a forgotten query cannot fill the disk.

**Rejected.** Pausing only while the standby's `xmin` is old. Feedback is up to 10 s late, and one truncation is enough.

**Test.** `StandbyDumpIT`.

**Cost.** With such a standby, each outbox row is deleted and vacuumed, and the tables keep their largest size below 1 GiB. It was not timed.
