# L13: checks passed while saved edits existed at only one office

**Found by** the tester of operator tools.

**Symptom.** With a hub's uplink cut, `uninstall` accepted its depot and then the hub, and the head office had none of their 20
rows. After `office recover` without `office adopt`, no command named the rows that were set aside.

**Cause.** `uninstall` counted only the office's own changes, and accepted a child's mark. Nothing read `rowship.adopted_row`.

**Fix.** `UnshippedEdits` counts the changes of the office, its descendants and retired offices, also those that are only in the
log, and accepts only the marks of the other offices. `uninstall` also refuses while rows are set aside. For unapproved rows,
`status` exits with 1, and `doctor` warns.

**Rejected.** Requiring the parent's mark to cover every origin: a stored mark trails, so writes elsewhere would block the command.

**Test.** `UnshippedEditsIT`.

**Cost.** Undoing `join --adopt` needs `uninstall --force`.

## The exit code of `wait`

The manual of 0.2.0 requires both answers in one state: its recovery runs `wait` before `office adopt`, and its check before a disk
is discarded requires a failure. The first fix kept exit code 0, so a script could still discard the only copy.

Now `wait` fails, and the recovery passes `--allow-unadopted`. The answer comes with the probe, since the status is a periodic sample
and can be wrong in both directions just after a recovery or an adoption. `UnshippedEditsIT` and `HubRollbackIT` show it.
The cost is that a recovery script of 0.2.0 needs the option.

**Open.** An office with an earlier release does not report such rows (case `wait_with_unadopted_rows`) or, by reading, relay the report.
