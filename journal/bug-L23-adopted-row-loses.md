# L23: an adopted row lost to a change that must lose

**Found by** the tester of the operator's tools: a second adoption, or a retired office's late delete, replaced an adopted row everywhere.

**Cause.** All demoted changes have version 0, so the later edit time won among them.

**Fix.** The office that demotes a change reads the stored stamp. If another office's demoted change would lose, the new one is dated 1 µs
before it. Version 1 for adopted rows was rejected: they would beat concurrent inserts, and rows that 0.2.0 adopted would stay exposed.

The first fix exempted every stored change of the same office, so that its later late edit replaces its earlier one. The same tester showed
that a retired office then deleted the rows that it had once adopted. A stored change that the retired office has in its own log is no longer
exempt, nor is that of an earlier adoption.

**Tests.** `LateEditIT.lateEditLosesToTheLateEditThatTheNetworkHas`, `AdoptedRowRankIT`.

**Cost.** Such a loser's `losing_edited_at` is earlier than its edit. Each demoted block reads its keys' stamps.
