# C8: faults during a slot's replacement hung or halted the agent

**Found by** the reviewer of the design.

**How it showed.** If the session failed while capture read the outbox tables, the agent stayed alive without connections. If a
backend crashed just after an asynchronous commit, other offices had rows that their origin had lost, and the origin halted.

**Cause.** The interrupt left a `COPY` unfinished, and the driver's rollback waited for it forever. The tables show a commit as soon
as it is visible, whereas a slot decodes only flushed WAL.

**Fix.** Closing a `CopyReader` with unread rows aborts its connection. A pass that finds rows flushes the WAL, after its snapshot
and before it captures them.

**Test.** `SlotReplacementIT`.

**Cost.** One flush for each such pass.
