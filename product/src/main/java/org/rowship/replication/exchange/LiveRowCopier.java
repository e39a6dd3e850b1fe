package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionWorkers;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.PageRanges;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.VisibleVersionVector;

/** Copies what the snapshot omits from the live tables into the loaded shadows. */
record LiveRowCopier(Connection control, ConnectionWorkers workers, ShadowSet shadows) {
  /**
   * The shadows have no indexes yet. Small batches of a parallel hash join fit the processor's
   * cache.
   */
  private static final String JOIN_SETTINGS =
      """
      SET LOCAL enable_nestloop = off; SET LOCAL enable_mergejoin = off; SET LOCAL work_mem = '4MB';
      SET LOCAL parallel_tuple_cost = 0; SET LOCAL max_parallel_workers_per_gather = %s""";

  /** It bounds the array of tuple IDs, and the changes that logical decoding must buffer. */
  private static final int PAGES_PER_TRANSACTION = 100;

  /**
   * Lists either the replaced rows or the others, and adds the key of each replaced row that the
   * sender does not know.
   */
  private static final String LIST_ROWS =
      """
      CREATE UNLOGGED TABLE %1$s WITH (autovacuum_enabled = off) AS
      SELECT t.ctid AS tid, %2$s AS is_replaced, CASE WHEN %2$s AND %3$s THEN %4$s END AS contested_key
      FROM %5$s LEFT JOIN %6$s ON k.origin = t._origin WHERE %7$s;
      INSERT INTO rowship_shadow.changed_key SELECT %8$s, contested_key, false FROM %1$s WHERE contested_key IS NOT NULL;
      CREATE INDEX ON %1$s (tid) WHERE is_replaced = %9$s""";

  /**
   * Copies the rows and tombstones whose keys the snapshot lacks, and the conflict entries, from
   * one MVCC snapshot. Queues the keys of the other rows unless the snapshot replaces their
   * versions.
   *
   * @return the versions that {@code source} replaces. For a transaction, that holds only for keys
   *     without a contested base
   */
  VersionVector copyLiveRows(ExchangeSource source) throws SQLException, InterruptedException {
    for (ShadowSet.ShadowTable table : shadows.getTables()) {
      // The hash joins need only the row counts, for which the smallest sample is sufficient.
      Sql.execute(
          control,
          "BEGIN; SET LOCAL default_statistics_target = 1; ANALYZE %s, %s; COMMIT"
              .formatted(table.getShadow().tableName(), table.tombstones().getRoot().shadowName()));
    }
    VersionVector replaced = source.covered();
    if (source.isTransaction()) {
      replaced = replaced.union(VisibleVersionVector.beginSnapshot(control));
    }
    control.setAutoCommit(false);
    Sql.execute(
        control,
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; LOCK TABLE %s IN ACCESS SHARE MODE"
            .formatted(String.join(", ", shadows.getLiveNames())));
    String begin = PageRanges.exportSnapshot(control) + "; " + getJoinSettings();
    for (ShadowSet.ShadowTable table : shadows.getTables()) {
      boolean hasDeletes =
          Sql.queryBoolean(
              control,
              "SELECT EXISTS (TABLE %s)".formatted(table.tombstones().getRoot().shadowName()));
      for (ShadowRelation.Member leaf : table.rows().getLeaves()) {
        copyOmittedRows(begin, table.getShadow(), leaf, replaced, hasDeletes);
      }
      ShadowRelation.Member tombstones = table.tombstones().getRoot();
      String isOmitted =
          "NOT EXISTS (SELECT FROM %s s WHERE s.compact_key = t.compact_key)"
              .formatted(tombstones.shadowName());
      workers.submit(connection -> copyRows(connection, begin, tombstones, isOmitted));
    }
    for (ShadowRelation relation : shadows.getSideRelations()) {
      for (String range :
          PageRanges.splitBySize(control, relation.getRoot().liveName(), PAGES_PER_TRANSACTION)) {
        workers.submit(connection -> copyRows(connection, begin, relation.getRoot(), range));
      }
    }
    workers.finish();
    if (source.isTransaction()) {
      Sql.execute(control, getJoinSettings());
      for (ShadowSet.ShadowTable table : shadows.getTables()) {
        new TransactionBases(control).findContestedBases(table.getLive());
      }
    }
    control.setAutoCommit(true);
    return replaced;
  }

  /**
   * One parallel join lists the smaller part of the live rows. The list is newer than the copy's
   * MVCC snapshot.
   */
  private void copyOmittedRows(
      String begin,
      SchemaVersion shadow,
      ShadowRelation.Member leaf,
      VersionVector replaced,
      boolean hasDeletes)
      throws SQLException, InterruptedException {
    boolean listsReplaced =
        Sql.queryBoolean(
            control,
            "SELECT s.reltuples < t.reltuples / 2 FROM pg_class s, pg_class t WHERE s.oid = ?::regclass AND t.oid = ?::regclass",
            leaf.shadowName(),
            leaf.liveName());
    String join =
        "%s t LEFT JOIN %s s ON %s"
            .formatted(leaf.liveName(), leaf.shadowName(), ChangeMirror.matchKeys(shadow, "s"));
    String isReplaced =
        "s.%s IS DISTINCT FROM NULL".formatted(shadow.keyColumns().get(0).getQuotedName());
    if (hasDeletes) {
      TombstoneTable tombstones = new TombstoneTable(shadow);
      join +=
          " LEFT JOIN %s d ON d.compact_key = %s"
              .formatted(tombstones.getName(), tombstones.getCompactKey("t"));
      isReplaced = "(" + isReplaced + " OR d.compact_key IS NOT NULL)";
    }
    String isUnknown = "(k.counters @> t._origin_counter) IS NOT TRUE";
    String listName = leaf.shadowName() + "_listed";
    String script =
        LIST_ROWS.formatted(
            listName,
            isReplaced,
            isUnknown,
            shadow.getKeyImage("t"),
            join,
            StoredChanges.getCounterRelation(replaced),
            listsReplaced ? isReplaced : "NOT " + isReplaced + " OR " + isUnknown,
            shadow.tableId(),
            listsReplaced);
    workers.submit(connection -> Sql.execute(connection, begin + "; " + script + "; COMMIT"));
    workers.finish();
    for (String range : PageRanges.splitBySize(control, leaf.liveName(), PAGES_PER_TRANSACTION)) {
      workers.submit(
          connection -> {
            String tids =
                Sql.queryString(
                    connection,
                    "SELECT ARRAY(SELECT * FROM (SELECT tid FROM %s WHERE is_replaced = %s) t (ctid) WHERE %s)::text"
                        .formatted(listName, listsReplaced, range));
            if (listsReplaced) {
              copyRows(connection, begin, leaf, range + " AND t.ctid <> ALL ('" + tids + "')");
            } else if (!tids.equals("{}")) {
              copyRows(
                  connection,
                  begin + "; SET LOCAL enable_seqscan = off",
                  leaf,
                  "t.ctid = ANY ('" + tids + "')");
            }
          });
    }
  }

  private String getJoinSettings() {
    return JOIN_SETTINGS.formatted(workers.getConnections().size() - 1);
  }

  private static void copyRows(
      Connection connection, String begin, ShadowRelation.Member leaf, String condition)
      throws SQLException {
    Sql.execute(
        connection, "%s; %s WHERE %s; COMMIT".formatted(begin, leaf.getCopyStatement(), condition));
  }
}
