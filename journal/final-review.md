# Review of the changes after 5972e8e

A reading, by someone other than their authors, of the knowledge trie, the short hello, stored marks, stream compression,
repacking, the binding of connections to one backend, and streamed capture. Each fault was reproduced before its fix.

## Faults

| Fault | Evidence | Fix |
|---|---|---|
| A control message could be sent between `ChangedOrigins` and `ShortHello`. The peer then closed the link, and again on each attempt while requests continued. It needs about 256 database starts in the network's life, so no other test or fault run reached it | `HandshakeIT`: "expected exactly one hello" on consecutive links | A session runs its queued actions only after the handshake |
| The repacker looked for replica triggers once, in the cached catalog. One that was enabled later fired for each moved row, and could change rows at one office with no capture and no error | `RepackDdlIT`: 94,720 increments | Each batch commits only if the catalog's version is unchanged, as in apply |
| The restore of a fillfactor overwrote one that a user had set during the repack | `RepackDdlIT`: 70 became the default | It restores only while the table has the temporary value |
| The check of a new connection's backend ran before `search_path` was set, and used `numeric * int`, which `pg_catalog` does not define exactly. A user's operator in `public` ran with the agent's privileges | `BadInputIT` | The query has no operator, and Java compares the times |
| No page for users mentioned the repack's updates, connections or `fillfactor` | Read | `docs/applications.md` |

## Read without finding a fault

| Subject | Why it holds |
|---|---|
| Trie digests | Sums of Murmur3-128 over distinct origins, compared together with two counts. That resists accidents, not a peer that constructs collisions; such a peer can already state any knowledge |
| Short hello after a restore | Both sides compare the same two digests, so both fall back to the whole hello or neither does |
| Marks with a base | Both parts are written by one statement. A failed write ends the task group, with its cache of stored bases |
| Compression order | Only the session's thread compresses, a link has one FIFO queue, and the acknowledgements that overtake are not compressed |
| Decompression | The header fixes a 32 KiB window, a second stream is refused, and the output buffer has 24 KiB |
| Repack statements | Inheritance and rules are refused for replicated tables. Statement and partition triggers count as replica triggers. With `row_security = off`, a policy fails the repack instead of filtering it. `RepackDdlIT` has `%s` and `?` in its names |
| Streamed capture | Rows of aborted subtransactions are dropped by the commit log, which the slot's `catalog_xmin` retains. The slot advances only at markers, and open transactions are streamed again after a restart |

These PostgreSQL behaviors were not checked against its source in this review. `StreamedCaptureIT` passed on version 18.

`DecoderFuzzTest` passed 1,000,000 rounds for each target. It mutated only a stream's first frame, so it now has a target
for the second.

## Changed tests

- `SimulationTest.runWithFault` still requires a violation from the named checker. It skips a seed only for
  `NoSuchElementException` and only with a planted fault; the runs without one catch nothing.
- `wait_until_equal` hashes all tables only once the `stream` table is equal, which is a necessary condition. But it accepted
  an attempt that started after the deadline, up to one query later than before. That attempt now only supplies the digests.

## Open

- `rowship.token_resumption` is unlogged, so a hot standby cannot read it. No document promises queries on a standby.
- Control messages wait in memory without a limit while a peer delays its hello.
