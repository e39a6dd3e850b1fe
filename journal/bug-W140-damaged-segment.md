# W140: a damaged segment gave other offices a wrong value

**Found by** the tester of fixes, who flipped one bit of `rowship.segment.encoded`. The same fix ends the rest of
[C12](bug-C12-damaged-chunk.md): an office whose copy of a transaction was damaged before it was applied stayed blocked.

**Cause.** Only chunks had a checksum, and the log's version vector could not give up a change.

**Fix.** Each segment has a CRC-32C, and a second one for the prefix from which retention raises the log start. A reader that finds damage
records the channel in `rowship.log_damage` and restarts the agent's replication. Before the log is loaded, `LogRepair` clears the damaged
entries and, to keep the commit order, the unapplied ones behind an unapplied one. The hello then lacks them, so a neighbor sends them
again. Applied changes that no intact segment has join the log start.

**Rejected.** A checksum in the zstd frame: small blocks are not compressed, and it would not cover the counters.

**Test.** `DamagedChunkIT`.

**Cost.** 8 bytes for each segment and a checksum for each write and read, which were not timed. A repair closes the links once and reads
the channel's segments.

**Limits.** Cleared unapplied changes return only if another office still has them (L142, case `change_behind_damaged_segment`).
Entries from before the upgrade have no checksum (W140, case `damaged_segment_from_before_upgrade`).
