package org.rowship.coordination.membership;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.Sql;

/** Reads and appends to {@code rowship.office_fallback}. Only the head office appends. */
public final class FallbackTable {
  private FallbackTable() {}

  /** A database of an earlier format has no fallbacks. */
  public static Fallbacks readFallbacks(Connection connection) throws SQLException {
    return Sql.hasRelation(connection, "rowship.office_fallback")
        ? readRows(connection)
        : Fallbacks.NONE;
  }

  /** Needs a database of the current format. */
  public static Fallbacks readRows(Connection connection) throws SQLException {
    return new Fallbacks(
        Sql.query(
            connection,
            "SELECT id, revision, office_id, fallback_ids, is_default, is_standby FROM rowship.office_fallback",
            row ->
                new FallbackRow(
                    row.getLong(1),
                    row.getInt(2),
                    row.getInt(3),
                    List.of((Integer[]) row.getArray(4).getArray()),
                    row.getBoolean(5),
                    row.getBoolean(6))));
  }

  /**
   * Returns the offices whose release lacks the table. Once it has rows there are none, because an
   * earlier release cannot join then.
   */
  public static List<String> readOutdatedOffices(Connection connection) throws SQLException {
    return Sql.queryStrings(
        connection,
        "SELECT unnest(rowship.get_outdated_offices(4)) WHERE NOT EXISTS (TABLE rowship.office_fallback)");
  }

  /** Stores the configured and the default fallbacks of a new network. */
  public static void storeInitialRows(Connection connection, Topology configured)
      throws SQLException {
    for (FallbackRow row : configured.fallbacks().getRows()) {
      FallbackRules.checkAddresses(configured, row);
    }
    insertRows(connection, configured.fallbacks().getRows());
    insertRows(connection, FallbackRules.findDefaultChanges(configured));
  }

  /**
   * Adapts the default fallbacks to the stored tree, once all offices are upgraded. The transaction
   * must hold the lock of a {@link MembershipEditor}.
   */
  public static void storeDefaults(Connection connection) throws SQLException {
    List<FallbackRow> rows =
        FallbackRules.findDefaultChanges(OfficeTable.readTopology(connection).orElseThrow());
    if (canStoreDefaults(connection, rows)) {
      insertRows(connection, rows);
    }
  }

  /**
   * A network gets its first fallbacks only once they have connected, because a restored office's
   * tokens wait for its fallbacks.
   */
  static boolean canStoreDefaults(Connection connection, List<FallbackRow> rows)
      throws SQLException {
    return readOutdatedOffices(connection).isEmpty()
        && Sql.queryBoolean(
            connection,
            "SELECT EXISTS (TABLE rowship.office_fallback) OR ?::int[] <@ ARRAY(SELECT office_id FROM rowship.office_release)",
            (Object)
                rows.stream()
                    .flatMap(row -> row.fallbackIds().stream())
                    .mapToInt(Integer::intValue)
                    .toArray());
  }

  static void insertRows(Connection connection, List<FallbackRow> rows) throws SQLException {
    for (FallbackRow row : rows) {
      Sql.update(
          connection,
          "INSERT INTO rowship.office_fallback (id, revision, office_id, fallback_ids, is_default, is_standby) VALUES (rowship.next_key(), ?, ?, ?, ?, ?)",
          row.revision(),
          row.officeId(),
          row.fallbackIds().toArray(Integer[]::new),
          row.isDefault(),
          row.isStandby());
    }
  }
}
