# L13: checks passed while saved edits existed at only one office

**Found by** the tester of operator tools.

**Symptom.** With a hub's uplink cut, `uninstall` accepted its depot and then the hub, and the head office had none of their 20
rows. After `office recover` without `office adopt`, no command named the rows that were set aside.

**Cause.** `uninstall` counted only the office's own changes, and accepted a child's mark. Nothing read `rowship.adopted_row`.

**Fix.** `UnshippedEdits` counts the changes of the office, its descendants and retired offices, also those that are only in the
log, and accepts only the marks of the other offices. `uninstall` also refuses while rows are set aside. For unapproved rows,
`status` exits with 1, and `doctor` and `wait` warn.

**Rejected.** Requiring the parent's mark to cover every origin: a stored mark trails, so writes elsewhere would block the command.
Failing `wait` for rows that are set aside: the released runbook runs it before `office adopt`, to wait for the first copy.

**Test.** `UnshippedEditsIT`.

**Cost.** Undoing `join --adopt` needs `uninstall --force`. A successful `wait` requests the status once.

## Open: the exit code of `wait`

The manual of 0.2.0 requires both answers in one state. Its recovery runs `wait` and then `office adopt`, so `wait` must succeed while
rows are set aside; `HubRollbackIT` does so at the head office, which also rules out failing only for another office's rows. Its
check before a disk is discarded requires a failure. Publishing the rows without `office adopt` would satisfy both, but removes the
documented preview by `office adopt --dry-run`, and was not tried. The case is `wait_with_unadopted_rows`.
