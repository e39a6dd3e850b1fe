package org.rowship.replication.constraint;

import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.Evictor.Version;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.RowStore;

/**
 * The head office's maintenance of the resolutions of one table's orphans. An orphan's ID follows
 * from its change ID. So an acceptance is passed on to the entry that a token transfer has made,
 * and ends for a row that loses another parent, or whose parents are back and may go again.
 */
final class OrphanAcceptances {
  /** Selects the acceptances {@code r} of the entries {@code v} of the rows {@code u}. */
  private static final String FIND_ACCEPTANCES =
      """
      SELECT r.conflict_id FROM %s, LATERAL (SELECT * FROM rowship.violation v
          WHERE (v.table_id, v.cause, v.key, v.origin, v.counter) = (u.table_id, 'orphan', u.key, u.origin, u.counter) OFFSET 0) v,
        LATERAL (SELECT * FROM rowship.resolution r WHERE r.conflict_id = v.conflict_id OFFSET 0) r,
        LATERAL (SELECT %s, ?::text[]) n (violated_names, existing_names)
      WHERE %s
      """;

  /** A row is no orphan without its foreign key either, as after the restore of a dump. */
  private static final String IS_REPAIRED = "v.foreign_key_names <@ existing_names";

  /**
   * An acceptance covers the foreign keys that were violated at its office, for as long as they
   * stay violated. One of them that no longer exists may have been renamed, so it covers any other.
   */
  private static final String IS_EXCEEDED =
      """
      EXISTS (SELECT FROM (SELECT v.foreign_key_names UNION ALL SELECT rowship.get_accepted_keys(r)) a (accepted_names)
        WHERE (SELECT count(*) FROM unnest(violated_names) name WHERE name <> ALL (accepted_names))
          > (SELECT count(*) FROM unnest(accepted_names) name WHERE name <> ALL (existing_names)))""";

  /** Selects the open entry that token transfers have made of the entry {@code t}. */
  private static final String MOVED_ENTRY =
      """
      SELECT n.conflict_id FROM rowship.violation n WHERE (n.table_id, n.cause, n.key) = (t.table_id, t.cause, t.key)
        AND n.is_head AND n.edited_at = t.edited_at AND n.token_epoch > t.token_epoch
        AND (cardinality(n.foreign_key_names) <= cardinality(t.foreign_key_names)) IS NOT FALSE OFFSET 0""";

  private static final String IS_CLOSED = "t.table_id = ? AND t.cause = 'orphan' AND NOT t.is_head";

  private static final String MISSING_ACCEPTANCES =
      """
      SELECT n.conflict_id, r.keep, r.resolved_at, r.resolved_by FROM rowship.violation t,
        LATERAL (SELECT * FROM rowship.resolution r WHERE r.conflict_id = t.conflict_id OFFSET 0) r, LATERAL (%s) n
      WHERE %s AND NOT EXISTS (SELECT FROM rowship.resolution o WHERE o.conflict_id = n.conflict_id OFFSET 0)"""
          .formatted(MOVED_ENTRY, IS_CLOSED);

  private final Connection connection;
  private final TableConstraints table;
  private final ViolationStore violations;

  private OrphanAcceptances(Connection connection, TableConstraints table) {
    this.connection = connection;
    this.table = table;
    violations = new ViolationStore(connection, table.schemaVersion(), ViolationStore.ORPHAN);
  }

  /** Returns null at the other offices, whose writes would conflict with the head office's. */
  static @Nullable OrphanAcceptances createAtHeadOffice(
      Connection connection, TableConstraints table) throws SQLException {
    return Sql.queryBoolean(
            connection,
            "SELECT EXISTS (SELECT FROM rowship.office WHERE id = rowship.get_office_id() AND parent_id = 0)")
        ? new OrphanAcceptances(connection, table)
        : null;
  }

  /** Ends the acceptances of rows that have lost another parent. It needs the earlier names. */
  void endExceededAcceptances(Map<Change, List<String>> orphans) throws SQLException {
    endAcceptances(orphans, IS_EXCEEDED);
  }

  /** Hides the entries of {@code cleared}, until {@link #passOnAcceptances} deletes them. */
  void closeEntries(List<Change> cleared) throws SQLException {
    if (!cleared.isEmpty()) {
      endRepairedAcceptances(cleared);
      violations.updateEntries(
          new ChangeRelation(cleared), "is_head = false, is_reported = false", "true");
    }
  }

  /** A closed entry stays while its moved one is open, since its acceptance can still arrive. */
  void passOnAcceptances() throws SQLException {
    int tableId = table.schemaVersion().tableId();
    Sql.update(
        connection,
        "DELETE FROM rowship.violation t WHERE %s AND NOT EXISTS (%s)"
            .formatted(IS_CLOSED, MOVED_ENTRY),
        tableId);
    if (Sql.queryBoolean(connection, "SELECT EXISTS (" + MISSING_ACCEPTANCES + ")", tableId)) {
      executeReplicated(
          "INSERT INTO rowship.resolution (conflict_id, keep, resolved_at, resolved_by) %s ON CONFLICT DO NOTHING"
              .formatted(MISSING_ACCEPTANCES),
          tableId);
    }
  }

  private void endRepairedAcceptances(List<Change> cleared) throws SQLException {
    Set<Version> stored =
        new RowStore(connection, table.schemaVersion())
            .readStamps(cleared, false).stream().map(Version::new).collect(Collectors.toSet());
    endAcceptances(
        Maps.toMap(
            cleared.stream().filter(row -> stored.contains(new Version(row))).toList(),
            row -> List.of()),
        IS_REPAIRED);
  }

  private void endAcceptances(Map<Change, List<String>> violatedNames, String condition)
      throws SQLException {
    ChangeRelation relation =
        ViolationStore.withForeignKeyNames(violatedNames).withRowKey().withId();
    Object existingNames = table.listRowCheckNames().toArray(String[]::new);
    long[] conflictIds =
        Longs.toArray(
            Sql.queryLongs(
                connection,
                FIND_ACCEPTANCES.formatted(
                    relation.toSql(), ViolationStore.FOREIGN_KEY_NAMES, condition),
                ObjectArrays.concat(relation.getParameters(), existingNames)));
    if (conflictIds.length > 0) {
      executeReplicated(
          """
          WITH ended AS (DELETE FROM rowship.resolution WHERE conflict_id = ANY (?))
          DELETE FROM rowship.replaced_row WHERE conflict_id = ANY (?)""",
          conflictIds,
          conflictIds);
    }
  }

  /** The replica role would keep the writes from the other offices. */
  private void executeReplicated(String sql, Object... parameters) throws SQLException {
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
    Sql.update(connection, sql, parameters);
    Sql.execute(connection, "SET LOCAL session_replication_role = replica");
  }
}
