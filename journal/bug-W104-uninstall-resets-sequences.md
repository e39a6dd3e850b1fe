# W104: `uninstall` and `table remove` set sequences back

**Found by** the tester of operator tools. Inserts failed on duplicate keys, or reused those of archived rows.

**Cause.** A sequence continued above the keys in its owning table only.

**Fix.** Its last value is recorded when it gets a range. It continues above that, and above each column of the same owner that it feeds.
Releases before 0.3.0 recorded nothing, so there the keys of deleted rows can still repeat (case `uninstall_after_upgrade`).

That remainder cannot be recovered. The set-up of 0.2.0 runs `ALTER SEQUENCE ... RESTART`, so a table that never had a row and one whose rows were
deleted before it leave the same state. Continuing in the office's range would be safe, but would keep giving every such application keys above 2^51
after `uninstall`. A `bigserial` that 0.1.0 set up and that is upgraded directly is not affected: after the keys 1 to 3 and the delete of two, it continued at 4.

**Test.** `UninstallIT.restoredSequencesRepeatNoValue`.
