# Intact segments behind a damaged one (L142)

**Problem.** To keep the commit order, the log repair cleared the unapplied segments behind a damaged one and relied on a neighbor to send
them again. If their origin had lost its disk, that destroyed the last copy.

| Option | Result |
|---|---|
| Leave them in the log | They are applied before the damaged transaction returns, which breaks the commit order in the common case |
| Stage their rows for `office adopt` | Needs an operator, and adoption lowers the rank of ordinary saved edits |
| Withhold them, and append those that no neighbor has (chosen) | The common case is unchanged, and the rare one needs no operator |

`WithheldSegments` acts once the office has applied what each neighbor first stated, so while a neighbor is offline they stay withheld.
`wait` repeats its round while any are. The cost is one copy of those segments and their chunks during a repair, and one query at each start.
The damaged transaction itself is lost if no other office has it.
