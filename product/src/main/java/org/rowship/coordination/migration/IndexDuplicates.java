package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.rowship.coordination.migration.IndexBuilds.Build;
import org.rowship.core.change.Change;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TableReader;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.StoredChanges;

/**
 * Finds the rows that keep a unique index from being built. Unlike {@link ViolatingRows}, it blocks
 * no writer.
 */
final class IndexDuplicates {
  /** The cast makes an operator class's own type decide which values are equal. */
  private static final String TERMS =
      """
      SELECT string_agg(term, ', '), concat_ws(' AND ', coalesce('(' || max(pg_get_expr(i.indpred, i.indrelid)) || ')', 'true'),
        CASE WHEN NOT i.indnullsnotdistinct THEN format('num_nulls(%s) = 0', string_agg(term, ', ')) END)
      FROM pg_index i, generate_series(1, i.indnkeyatts) n, pg_opclass o JOIN pg_type t ON t.oid = o.opcintype,
        concat('(', pg_get_indexdef(i.indexrelid, n, false), ')', CASE WHEN t.typtype <> 'p' THEN '::' || format_type(t.oid, -1) END,
          ' COLLATE ' || nullif(i.indcollation[n - 1], 0)::regcollation) term
      WHERE i.indrelid = ?::regclass AND o.oid = i.indclass[n - 1] GROUP BY i.indnullsnotdistinct
      """;

  private IndexDuplicates() {}

  /** See {@link ViolatingRows#findRows}. The connection is not usable for other work afterwards. */
  static List<Change> findRows(Connection connection, Build build) throws SQLException {
    Migration migration = build.migration();
    IndexSession session =
        new IndexSession(connection, build.index(), migration.change().role(), migration.id());
    if (session.getTarget().tableId() == 0) {
      return List.of();
    }
    SchemaVersion table =
        TableReader.readTable(connection, session.getTarget().tableId()).schemaVersion();
    VersionVector headVector = migration.headVersionVector();
    boolean hasHeadChanges = VersionVectorStore.APPLIED.read(connection).containsAll(headVector);
    String order =
        "(%s), t._edited_at, t._origin, t._origin_counter"
            .formatted(
                StoredChanges.getUnknownCondition(headVector, "t._origin", "t._origin_counter"));
    List<Change> rows = new ArrayList<>();
    queryDuplicates(
        connection,
        session,
        StoredChanges.getRowStampRecord(table),
        order + ", " + table.joinKeyColumns("t.%1$s", ", "),
        row -> rows.add(StoredChanges.readChange(row)));
    // The head office has corrected each duplicate that it had seen. That can still arrive.
    rows.removeIf(row -> !hasHeadChanges && headVector.contains(row.id()));
    return rows;
  }

  /** Returns how many rows the index would refuse. */
  static long countRows(Connection connection, IndexSession session) throws SQLException {
    long[] rowCount = new long[1];
    queryDuplicates(connection, session, "1", "t.ctid", row -> rowCount[0]++);
    return rowCount[0];
  }

  /** Turns the index into one of the {@link DeferredConstraints}. */
  static void deferIndex(Connection connection, IndexSession session, Build build)
      throws SQLException {
    String definition =
        Sql.queryString(
            connection,
            "SELECT substring(pg_get_indexdef(indexrelid) FROM ' USING btree .*') FROM pg_index WHERE indrelid = ?::regclass",
            session.getProbe());
    connection.setAutoCommit(false);
    Sql.update(
        connection,
        "INSERT INTO rowship.deferred_constraint VALUES (?, false, ?, ?)",
        "CREATE UNIQUE INDEX %s ON %s%s"
            .formatted(build.index().formatName(), session.getTarget().qualifiedName(), definition),
        session.getTarget().tableId(),
        build.migration().version());
    IndexBuilds.deleteBuild(connection, build);
    connection.commit();
  }

  /**
   * Selects {@code selectItem} of each row {@code t} that follows an equal one in {@code order}.
   */
  private static void queryDuplicates(
      Connection connection,
      IndexSession session,
      String selectItem,
      String order,
      Sql.RowConsumer consumer)
      throws SQLException {
    List<String> terms =
        Sql.queryOne(
            connection,
            TERMS,
            row -> List.of(row.getString(1), row.getString(2)),
            session.getProbe());
    String query =
        """
        SELECT %1$s FROM %2$s t WHERE t.ctid = ANY (ARRAY(SELECT row_id FROM (
          SELECT t.ctid, pg_catalog.row_number() OVER (PARTITION BY %3$s ORDER BY %4$s) FROM %2$s t WHERE %5$s) r (row_id, position)
          WHERE position > 1))
        """
            .formatted(
                selectItem, session.getTarget().qualifiedName(), terms.get(0), order, terms.get(1));
    ApplicationSettings.runUpdate(
        connection,
        unused -> {
          // A prepared statement would take the operator ? for a parameter.
          try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            try (ResultSet row = statement.executeQuery(query)) {
              while (row.next()) {
                consumer.accept(row);
              }
            }
          }
        });
  }
}
