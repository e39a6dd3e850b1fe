# C5: one valid row blocked a channel, or all constraint checks

**Found by** the testers of conflicts and clients, and by the review.

| Symptom | Cause | Fix |
|---|---|---|
| After `SET NOT NULL`, no evicted row returned and no orphan was reported | The monitor reinstated the row first in each pass, and failed | `Reinstater` works under savepoints. A refused row stays open with `return_error`, and is retried every 10 s |
| A trigger that refused a return with another SQLSTATE, such as `45000`, stopped all returns (found by the tester of the core) | Only listed classes counted as a refusal | Every failure does, except those of the server and of locks. An application's `RAISE` counts whatever its class, also for `conflict set-aside` |
| A collision in a domain over an enum blocked both origins | `anyenum` does not match a domain | Such a term is wrapped in `CASE`, which has the base type and still uses the index |
| A deferrable `UNIQUE` on the key's columns blocked each insert | `ON CONFLICT (columns)` inferred it too | The primary key is named if the table has a deferrable index |
| `xmlelement` with a control character blocked its origin | The type's input rejects its own text | The stamp trigger and set-up refuse the value |
| A compressible late edit closed a link at each reconnection | It stayed inline by its compressed size, and the reader limits the uncompressed one | It is chunked by its image size. The upgrade does the same to logged segments. A higher limit on links failed `DecoderFuzzTest`, which bounds what a frame can allocate |
| With `quote_all_identifiers`, no change was applied | Schema version IDs hash `format_type` | The agent's sessions turn it off |

The fix of [L21](bug-L21-text-casts.md) extends the check to XML inside a composite type, which `TextFormIT` tests.

**Tests.** `CollisionRecoveryIT`, `LateEditIT`.

**Cost.** The origin parses each written `xml` value once more.
