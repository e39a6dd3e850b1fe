# A kind on a change (W7, C26, W321)

**Problem.** A change had only its stamp, from which the code inferred what it was. Three inferences failed.

| ID | What looked alike | Result |
|---|---|---|
| W7 | The delete of an updated key, and a plain delete | Two diverging key changes were resolved as two deletes, and left two rows |
| C26 | A revocation, and the head office's later edit of that row | The edit waited for its base, and the channel with it |
| W321 | A retired office's token release, and its late edit | A false conflict |

## The encoding

| Option | Verdict |
|---|---|
| A tag bit or a field in the block | Release 0.3.0 rejects it. A hub would have to re-encode for such a neighbor, also chunks that have IDs and checksums, or no office could use it until all are upgraded |
| A reserved microsecond in the delete's time | Free, but it cannot say where the row went, so nobody could act on the conflict |
| A replicated marker row | A third change and a second tombstone for each key change, and row subsets would send it to every office |
| A skippable zstd frame after the block's frame | Chosen. Release 0.3.0 ignores and relays it, so nothing depends on the peer's format |

Only changes whose stamps are ambiguous get a kind, so other blocks keep their bytes. A kind only adds knowledge: release 0.3.0 drops it when it joins segments or
builds a snapshot, and the change is then treated as before. For that reason edits are marked, and not revocations. This trick suits nothing that a receiver
must understand, such as column deltas.

The outbox has no new column, because each write would pay for it. The kind is a flag in `token_holder`, and the new key takes the place of the delete's null values.
Tombstones and losers store the new key, because either can become a loser later or travel in a snapshot. It is a JSON array, so a renamed column does not affect it.

A row that moves between partitions fires a plain delete trigger. The stamp trigger, which sees both keys, therefore records the new one in an unlogged table.

**What failed.** `RandomStatementIT` found tombstones whose new keys differed between offices: `KeyChain` exchanges the IDs of two deletes of one key, and
must exchange their kinds too. Reading the winner's new key from its tombstone needed a definer's function that would disclose keys, so the entry stores it.

## W321 needs no kind

A release gives the token to another office, which no edit does. The handover drops it if its base is logged or is handed over too. A release in a
snapshot names no base and may be the only copy of a late edit, so it is kept. The merger resolves it if the table still has that edit, as it does for a release that
a hub delivers after the revocation. If the row was edited since, that conflict stays open, which is safer than a loss.

## What was deleted

The gate read the retired offices to classify the head office's changes. While the head office or a joining relay runs 0.3.0, its edits of a revoked row now wait for their bases.

**Cost.** Within the noise of a busy machine, best of 4 loops: a single delete takes 42 µs before and after, a single key change 240 µs, and a bulk key change 65 µs a row.
Key changes of partitioned tables make two more upserts each, which were not measured.

**Not done.** A resolution does not delete the other side's new row. Keeping the winner has never changed a visible row, and bulk resolutions rely on that.

**Tests.** `ApplicationConflictIT.divergingKeyChangesStayOpen` and `snapshotKeepsTheNewKeys`, `TokenGateTest`, `TokenRecoveryIT.retirementReturnsRowsTombstonesAndHomeKeys`, and
`RollingUpgradeIT`, in which 0.3.0 relays and applies such a block.

## One conflict for two colliding key changes

With `UNIQUE (id)`, two concurrent reroutes gave two open conflicts: the equal deletes, and the eviction of one new row. Only the second has a resolution that changes
anything, and the acceptance case `reroutes` expects only that one.

| Option | Verdict |
|---|---|
| The merger resolves the deletes if a unique index forbids both new rows | Rejected. If one office reroutes and then deletes the row, its delete would vanish without a conflict |
| The merger resolves them once it sees the eviction | Rejected. The same happens if that delete is still in transit, and a later edit that frees the unique value would leave two rows without a conflict |
| The views show the deletes as `superseded` while the eviction is open, and its resolution resolves both | Chosen. Nothing is decided early, so the deletes are open again when the eviction ends in another way |

It costs two indexes, and one lookup for each resolution. Three concurrent key changes can still show the deletes as open, which is the safe side.
