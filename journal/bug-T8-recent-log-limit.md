# T8: a delivered large transaction stayed in the log

**Found by** the tester of stress.

**Symptom.** With `recent_log_bytes` of 1 MB, a delivered transaction of 20 MB stayed.

**Cause.** A segment counted as recent if its end was within the limit.

**Fix.** A sweep also deletes a delivered segment whose chunks start before the limit.

**Test.** `LogRetentionIT`.

**Cost.** An office that is restored to before such a transaction gets a snapshot.
