# L140: a table exchange lost changes of a restored dump's backlog

**Found by** the tester of the core, as a regression of [W9's fix](bug-W9-commit-order-after-restore.md). No release had it.

**Symptom.** After the restore of a dump with 250,000 uncaptured changes, `wait` passed while the head office lacked a delete and a
loser, and had a false conflict.

**Cause.** The exchange of a transaction needs each key at most once, and recognized a repeated key by its base. In joined transactions,
another office's change can lie between two changes of a key.

**Fix.** The receiver groups the loaded keys, and applies the segment in place if one repeats. Release 0.2.0 lacks that check, so while
any office is outdated, a joined segment states at most 249,999 changes, which starts no exchange.

**Test.** `JoinedBacklogIT`, with a receiver of each release.

**Cost.** One aggregate over the keys of each exchanged transaction, which was not timed. In a mixed network, `status` counts such a
backlog too low.
