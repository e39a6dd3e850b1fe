package org.rowship.coordination.membership;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.rowship.core.topology.MembershipRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.Sql;

/** Reads {@code rowship.office} and its history. */
public final class OfficeTable {
  /** A concurrent edit can replace a retired row, but not its row in {@code office_move}. */
  static final String HAS_RETIREMENT =
      "id IN (SELECT office_id FROM rowship.office_move WHERE new_parent_id = 0)";

  private static final String SELECT_COLUMNS =
      "SELECT id, name, parent_id, address, retired OR " + HAS_RETIREMENT;

  private OfficeTable() {}

  /** Returns nothing until the office has its first copy. */
  public static Optional<Topology> readTopology(Connection connection) throws SQLException {
    List<Office> offices = readOffices(connection);
    return offices.isEmpty()
        ? Optional.empty()
        : Optional.of(MembershipRules.repairTree(new Topology(offices)));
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

  public static List<TreeFile.Row> readStampedRows(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        SELECT_COLUMNS
            + ", _origin, _origin_counter, retired AND accepts_late_edits FROM rowship.office",
        row ->
            new TreeFile.Row(
                readOffice(row),
                row.getLong(6),
                row.getLong(7),
                row.getBoolean(5) && !row.getBoolean(8)));
  }

  private static Office readOffice(ResultSet row) throws SQLException {
    return new Office(
        row.getInt(1), row.getString(2), row.getInt(3), row.getString(4), row.getBoolean(5));
  }

  public static List<OfficeMove> readMoves(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        "SELECT id, office_id, old_parent_id, new_parent_id FROM rowship.office_move",
        row -> new OfficeMove(row.getLong(1), row.getInt(2), row.getInt(3), row.getInt(4)));
  }

  /** Returns the retired offices that may still hand over their edits. */
  public static Set<Integer> readLateEditorIds(Connection connection) throws SQLException {
    return Set.copyOf(
        Sql.queryInts(
            connection, "SELECT id FROM rowship.office WHERE retired AND accepts_late_edits"));
  }
}
