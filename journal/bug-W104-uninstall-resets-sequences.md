# W104: `uninstall` and `table remove` set sequences back

**Found by** the tester of operator tools. Inserts failed on duplicate keys, or reused those of archived rows.

**Cause.** A sequence continued above the keys in its owning table only.

**Fix.** Its last value is recorded when it gets a range. It continues above that, and above each column of the same owner that it feeds.
Releases before 0.3.0 recorded nothing, so there the keys of deleted rows can still repeat (case `uninstall_after_upgrade`).

**Test.** `UninstallIT.restoredSequencesRepeatNoValue`.
