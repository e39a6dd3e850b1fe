# Guides of unreleased features

`UnreleasedFeature` refuses these features, unless `ROWSHIP_UNRELEASED_FEATURES` lists their names with commas. The integration tests set it. Each guide
moves to `docs/` when its feature is released.

| Name | Guide |
|---|---|
| `SUBSETS` | [Row subsets](subsets.md) |
| `PARTITION_EXPIRY` | [Partition expiry](partition-expiry.md) |
| `TABLE_WRITERS` | [One-way tables](one-way-tables.md) |
| `CONCURRENT_INDEXES` | [Concurrent indexes](concurrent-indexes.md) |
| `FIRST_COPY_FILES`, `LARGE_NETWORKS` | [Large networks](large-networks.md) |

## Fault tests

These options of `python3 -m torture` need the variable too. `--partial-depots N` adds a scoped table and depots with a subscription.

`--one-way-table` adds a table into which all offices insert while its [writers](one-way-tables.md) change every 5 s. Each outcome must match the
office's list, and each committed row must reach all offices. `--online-indexes` keeps creating and dropping
[concurrent indexes](concurrent-indexes.md) on the workload's tables, and all offices must end with the same valid ones.

`--expiring-table` adds a table of which a partition [expires](partition-expiry.md) every 5 s, while all offices write it. No office may keep a row or a
conflict of an expired range, and each late insert must be in `rowship.discarded_value`.
