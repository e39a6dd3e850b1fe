# L2: Rowship's own writes fired replica triggers

**Found by** the testers of schemas, of the operator's tools and of clients.

**How it showed.** With an `ENABLE ALWAYS` trigger in place of a cascade into a local table, an adoption, a recovery, an
eviction, a key update at another office and a move between partitions each deleted local rows for good. A restamp gave an
audit trigger an `UPDATE` that nobody had made. The fix script's trigger also failed after a rename, and blocked each channel
once its child table was replicated.

**Cause.** The replica role suppresses only ordinary triggers. The script's function had the names as text, and took each
`DELETE` for the application's.

**Fix.**

- Rowship marks its stamp updates and its temporary removals with a setting that counts only in the replica role, and adds a
  test of it to the `WHEN` clause of each replica trigger: at set-up, in the upgrade, and from an event trigger when one is
  enabled later. Removing the table restores the clause.
- The script's trigger is a constraint trigger whose `FROM` clause names the child by OID, and its function reads the foreign
  key from the catalog. It leaves a replicated child to the origin. The upgrade recovers the actions from the old function's text.
- A key update of such a parent is refused, because it ships as a delete and an insert, which the receiver cannot pair.

**Argued and not built.**

| Option | Why not |
|---|---|
| A condition that users add | Existing handwritten triggers would keep deleting rows |
| `DISABLE TRIGGER` around the write | An eviction would wait for all writers, and a restamp cannot alter a table that its statement uses |
| Hiding removals from all triggers | The return is an `INSERT`, so a total would double after a recovery, and a local copy would get a duplicate key. Hiding the return too needs the last row that each trigger saw, and fails for a local insert of the key |
| A SQL-standard function body, which follows renames | It blocks `ALTER COLUMN ... TYPE` and `DROP TABLE` |

**Tests.** `InternalWriteIT`, `CascadeUpgradeIT`.

**Cost.** Not measured. Each call of a cascade trigger reads the catalog and plans its statement. Local rows stay as orphans
if their evicted parent never returns.
