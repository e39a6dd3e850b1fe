# C30: after 2^31 transactions, old catalog rows counted as written by the running one

**Found by** the tester of operations: each migration failed at an office with an old, empty partition.

**Cause.** Six queries took `age(xmin) <= 0` for "written by this transaction". A frozen row keeps its `xmin`, whose age is negative
from 2^31 to 2^32 transactions later. `NewPartitions` then dropped the partition, and `StepPlanner` refused that.

**Fix.** All six call `rowship.is_own_xmin`, which also requires that the ID is in progress. That includes subtransactions, and
excludes later transactions that have committed. A frozen `xmin` can still equal a running ID, once in 2^32 transactions; a
migration's retry has a later ID.

**Test.** `WraparoundMigrationIT`.

**Cost.** A PL/pgSQL call for each catalog row whose age is not positive; not measured.
