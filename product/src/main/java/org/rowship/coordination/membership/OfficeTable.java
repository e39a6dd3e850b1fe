package org.rowship.coordination.membership;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.MembershipRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.OfficeRow;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.Sql;

/** Reads {@code rowship.office} and its history. */
public final class OfficeTable {
  /** A concurrent edit can replace a retired row, but not its row in {@code office_move}. */
  static final String HAS_RETIREMENT =
      "id IN (SELECT office_id FROM rowship.office_move WHERE new_parent_id = 0)";

  /** Matches the row of {@code office_move} that refuses late edits. It has neither parent. */
  static final String IS_REFUSAL = "old_parent_id = 0 AND new_parent_id = 0";

  /** A concurrent edit can replace {@code accepts_late_edits} too, but not that row. */
  static final String HAS_REFUSAL =
      "id IN (SELECT office_id FROM rowship.office_move WHERE " + IS_REFUSAL + ")";

  private static final String SELECT_COLUMNS =
      "SELECT id, name, parent_id, address, retired OR "
          + HAS_RETIREMENT
          + ", ARRAY(SELECT unnest(scope_values) FROM rowship.office_subscription WHERE office_id = id)";

  private OfficeTable() {}

  /** Returns nothing until the office has its first copy. */
  public static Optional<Topology> readTopology(Connection connection) throws SQLException {
    List<Office> offices = readOffices(connection);
    return offices.isEmpty()
        ? Optional.empty()
        : Optional.of(
            MembershipRules.repairTree(
                new Topology(offices, FallbackTable.readFallbacks(connection))));
  }

  /** Returns the rows with their stored parents, which need not form a tree. */
  public static List<Office> readOffices(Connection connection) throws SQLException {
    return Sql.query(
        connection, SELECT_COLUMNS + " FROM rowship.office ORDER BY id", OfficeTable::readOffice);
  }

  /** Returns the active offices of {@code cached}, and those whose rows are newer than it. */
  public static List<Office> readActiveOffices(Connection connection, Topology cached)
      throws SQLException {
    return Stream.concat(
            cached.getActiveOffices().stream(),
            readOffices(connection).stream()
                .filter(office -> !office.retired() && cached.findOffice(office.id()) == null))
        .toList();
  }

  public static List<OfficeRow> readStampedRows(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        SELECT_COLUMNS
            + ", _origin, _origin_counter, retired AND accepts_late_edits AND NOT "
            + HAS_REFUSAL
            + " FROM rowship.office ORDER BY id",
        row ->
            new OfficeRow(
                readOffice(row),
                row.getLong(7),
                row.getLong(8),
                row.getBoolean(5) && !row.getBoolean(9)));
  }

  private static Office readOffice(ResultSet row) throws SQLException {
    return new Office(
        row.getInt(1),
        row.getString(2),
        row.getInt(3),
        row.getString(4),
        row.getBoolean(5),
        Subscription.of(Sql.getStrings(row, 6)));
  }

  /** Adds {@code office} in the open transaction, unless its ID or its name is in use. */
  public static void insertOffice(Connection connection, Office office) throws SQLException {
    int rowCount =
        Sql.update(
            connection,
            "INSERT INTO rowship.office (id, name, parent_id, address) SELECT ?, ?, ?, ? WHERE NOT EXISTS (SELECT FROM rowship.office WHERE id = ? OR name = ?)",
            office.id(),
            office.name(),
            office.parentId(),
            office.address(),
            office.id(),
            office.name());
    if (rowCount == 0) {
      throw new IllegalArgumentException(
          "an office with ID %d or name %s has just been added"
              .formatted(office.id(), office.name()));
    }
    insertSubscription(connection, office);
  }

  /** It must share a transaction with the insert of the office's own row. */
  public static void insertSubscription(Connection connection, Office office) throws SQLException {
    if (office.isPartial()) {
      Sql.update(
          connection,
          "INSERT INTO rowship.office_subscription (office_id, scope_values) VALUES (?, ?)",
          office.id(),
          office.subscription().getValues().toArray(String[]::new));
    }
  }

  /** A former head office gets no changes, so its rows still name it as the head office. */
  public static void checkNotReplaced(Connection connection) throws SQLException {
    if (Sql.queryBoolean(connection, "SELECT rowship.is_retired()")) {
      throw new IllegalArgumentException(
          "a promotion has retired this office; run this command at the new head office");
    }
  }

  public static void insertMove(
      Connection connection, int officeId, int oldParentId, int newParentId) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.office_move (id, office_id, old_parent_id, new_parent_id)"
            + " VALUES (rowship.next_key(), ?, ?, ?)",
        officeId,
        oldParentId,
        newParentId);
  }

  public static List<OfficeMove> readMoves(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        "SELECT id, office_id, old_parent_id, new_parent_id FROM rowship.office_move",
        row -> new OfficeMove(row.getLong(1), row.getInt(2), row.getInt(3), row.getInt(4)));
  }
}
