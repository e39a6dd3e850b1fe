# L3: a table exchange corrupted stored values of the table's row type

**Found by** the tester of snapshots.

**Symptom.** A local history table had a column of a replicated table's row type, and a migration had dropped a `text` column of
that table. After an exchange the stored values read as other numbers, and printing one crashed PostgreSQL.

**Cause.** A shadow creates each dropped column as `int`. `rowship.swap_storage` exchanged `attlen`, `attalign`, `attbyval` and
`attstorage` along with the files, but those attributes also describe the row type. It exchanged `attmissingval` too, which gives
an older composite value the default of a column that was added later.

**Fix.** The attributes are copied only from the table to the shadow, which gets the old files. The new files have every column,
with null in the dropped ones, so they are valid in the table's own layout.

**Repair.** The original layout is not recorded anywhere. A dropped string column still has its collation, which `int` never has,
so `rowship upgrade` restores that layout. For other types, and for the collation `"C"`, it cannot be derived.

**Tests.** `ExchangeLayoutIT.keepsStoredValuesOfRowType`, `SnapshotUpgradeIT`.

**Cost.** None.
