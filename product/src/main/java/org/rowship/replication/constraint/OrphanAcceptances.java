package org.rowship.replication.constraint;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.Evictor.Version;
import org.rowship.replication.constraint.TableConstraints.ForeignKey;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.RowStore;

/**
 * The head office's maintenance of the resolutions of one table's orphans. An orphan's ID follows
 * from its change ID. So an acceptance is passed on to the entry that a token transfer has made,
 * and ends for a row whose parents are back, which may lose one again.
 */
final class OrphanAcceptances {
  private static final String FOREIGN_KEY_NAMES =
      "ARRAY(SELECT jsonb_array_elements_text(convert_from(u.names, 'UTF8')::jsonb))";

  /** A row is no orphan without its foreign key either, as after the restore of a dump. */
  private static final String FIND_REPAIRED =
      """
      SELECT r.conflict_id FROM %s, LATERAL (SELECT * FROM rowship.violation v
          WHERE (v.table_id, v.cause, v.key, v.origin, v.counter) = (u.table_id, 'orphan', u.key, u.origin, u.counter) OFFSET 0) v,
        LATERAL (SELECT * FROM rowship.resolution r WHERE r.conflict_id = v.conflict_id OFFSET 0) r
      WHERE v.foreign_key_names <@ %s
      """;

  /** Selects the open entry that token transfers have made of the entry {@code t}. */
  private static final String MOVED_ENTRY =
      """
      SELECT n.conflict_id FROM rowship.violation n WHERE (n.table_id, n.cause, n.key) = (t.table_id, t.cause, t.key)
        AND n.is_head AND n.edited_at = t.edited_at AND n.token_epoch > t.token_epoch OFFSET 0""";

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

  void recordForeignKeys(List<Change> orphans) throws SQLException {
    if (!orphans.isEmpty()) {
      violations.updateEntries(
          withForeignKeyNames(orphans),
          "foreign_key_names = " + FOREIGN_KEY_NAMES,
          "t.foreign_key_names IS DISTINCT FROM " + FOREIGN_KEY_NAMES);
    }
  }

  /** Hides the entries of {@code cleared}, until {@link #passOnAcceptances} deletes them. */
  void closeEntries(List<Change> cleared) throws SQLException {
    if (!cleared.isEmpty()) {
      endAcceptances(cleared);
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

  private void endAcceptances(List<Change> cleared) throws SQLException {
    Set<Version> stored =
        new RowStore(connection, table.schemaVersion())
            .readStamps(cleared, false).stream().map(Version::new).collect(Collectors.toSet());
    ChangeRelation relation =
        withForeignKeyNames(
                cleared.stream().filter(row -> stored.contains(new Version(row))).toList())
            .withRowKey()
            .withId();
    long[] conflictIds =
        Sql.queryLongs(
                connection,
                FIND_REPAIRED.formatted(relation.toSql(), FOREIGN_KEY_NAMES),
                relation.getParameters())
            .stream()
            .mapToLong(Long::longValue)
            .toArray();
    if (conflictIds.length > 0) {
      executeReplicated(
          """
          WITH ended AS (DELETE FROM rowship.resolution WHERE conflict_id = ANY (?))
          DELETE FROM rowship.replaced_row WHERE conflict_id = ANY (?)""",
          conflictIds,
          conflictIds);
    }
  }

  private ChangeRelation withForeignKeyNames(List<Change> rows) {
    byte[] names =
        Json.encodeText(table.foreignKeys().stream().map(ForeignKey::name).sorted().toList())
            .getBytes(StandardCharsets.UTF_8);
    return new ChangeRelation(rows).withBytes("names", row -> names);
  }

  /** The replica role would keep the writes from the other offices. */
  private void executeReplicated(String sql, Object... parameters) throws SQLException {
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
    Sql.update(connection, sql, parameters);
    Sql.execute(connection, "SET LOCAL session_replication_role = replica");
  }
}
