# C10: no office could join after 4 MB of migrations

**Found by** the tester of schemas. The other parts of C10 are in [S1](bug-S1-join-text.md) and [L7](bug-L7-sequence-ranges.md).

**Cause.** The schema's dump and all migrations came in one message, which is limited to 8 MiB.

**Fix.** The head office compresses them once for each invitation, and `join` requests them in parts of 64 KiB. Omitting the scripts
was rejected, because a rebuilt hub must relay them to a depot that is behind. A parent or head office with 0.2.0 still sends one message.

**Test.** `LongHistoryJoinIT`.

**Cost.** One connection for each part.
