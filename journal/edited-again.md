# Deciding whether a row was edited again after its conflict (U1 to U3)

**Problem.** There were three answers. The console's notice compared the winner's edit time with `detected_at`, which are two clocks, and missed
an edit that arrived together with its conflict. "All that match the filter" compared transaction IDs. The selected page and
`conflict resolve --all` skipped nothing.

**Decision.** `rowship.is_edited_again` is the only answer, as the view's column `edited_again`. An entry stores the change ID of the winner
at the time when it was logged. [L11](bug-L11-bulk-resolution.md) rejected that ID alone, rightly: an office can get the later edit before the loser.
So an unchanged ID proves "not edited" only if the running incarnation had saved that winner, which the entry also stores. This replaces
`detection_xmin`, and unlike it survives a restart and a table rewrite. The proof by equal versions stays. All else is null, which bulk actions treat as true.

| Rejected | Why |
|---|---|
| A higher version than the loser's means "edited again" | Two offline edits against one would always count, also at the office that made them |
| The dependency vector of the winner's segment | It would decide the null cases, but the fast path stores nothing for each row, and only tables with constraints have one |
| The winner's office publishes its proof | A replicated row for each such conflict, during catch-ups |
| `resolve_conflict` refuses later edits | A caller who names one conflict has `winning_change` for that, and overwriting is documented |

An offline office's edit cannot be known (U3). The dialog names the unreachable offices, and that edit later makes a new conflict.

**Cost.** `conflict resolve --all --keep loser` now skips rows, and needs `--overwrite-later-edits` to act as before. Entries from before the upgrade have
only the proof by versions. An entry is 1 byte longer than in format 3.

**Tests.** `BulkResolutionIT`, in Chromium.
