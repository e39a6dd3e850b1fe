# C12: a chunk that was damaged on one disk stopped its channel at each office

**Found by** the design review (K30), by reading. It repeats on running agents after an overwrite of four bytes in `rowship.part`.

**Symptom.** The neighbor logged the chunk, and then closed its link again and again with "a block has -1 bytes".

**Cause.** A link validates an inline block, but logs, acknowledges and relays chunks without decoding them.

**Fix.** Each stored chunk has a CRC-32C, which each read checks. A sender that has applied the damaged transaction raises its log start
in memory, so its neighbors get a snapshot. A damaged snapshot is deleted, and built or requested again.

**Rejected.** Decoding at the receiver. It misses damage to values, and the sender would repeat the chunk forever.

**Test.** `DamagedChunkIT`.

**Cost.** A column in `rowship.part`, and a checksum for each write and read of a chunk. It was not timed.

Inline segments and unapplied transactions followed in [W140](bug-W140-damaged-segment.md).
