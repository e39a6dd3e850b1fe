package org.rowship.app.console;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.operations.conflict.CollisionConstraint;
import org.rowship.operations.conflict.Conflict;
import org.rowship.operations.conflict.ConflictReader;
import org.rowship.operations.conflict.MissingParent;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Endpoint;

/** The console's conflict browser. */
public final class ConflictEndpoints {
  private static final int PAGE_SIZE = 50;

  /** In characters. Two rows of the maximum size would not fit the agent's heap as JSON. */
  private static final int MAX_COMPARISON_LENGTH = 2_000_000;

  private static final Endpoint<ListRequest, ListResponse> LIST =
      new Endpoint<>("console/conflicts", ListRequest.class, ListResponse.class);
  private static final Endpoint<Long, Detail> SHOW =
      new Endpoint<>("console/conflict", Long.class, Detail.class);

  record ListRequest(Conflict.Filter filter, Conflict.Order order, long offset) {}

  /**
   * @param offset the requested one, or that of the last page if resolutions have shortened the
   *     list
   */
  record ListResponse(
      List<Conflict> conflicts,
      long offset,
      int pageSize,
      long totalCount,
      List<String> tables,
      List<String> offices) {}

  record Detail(
      Conflict.Comparison comparison,
      List<MissingParent> missingParents,
      List<CollisionConstraint> constraints,
      List<Conflict.ReplacedRow> otherReplacedRows) {}

  private ConflictEndpoints() {}

  public static void register(AdminServer admin, Database database) {
    ConsoleDatabase console = new ConsoleDatabase(admin, database);
    console.register(LIST, ConflictEndpoints::listConflicts);
    console.register(SHOW, ConflictEndpoints::showConflict);
    ResolutionEndpoints.register(console);
  }

  private static ListResponse listConflicts(Connection connection, ListRequest request)
      throws SQLException {
    ConflictReader reader = new ConflictReader(connection);
    long totalCount =
        reader.countByTable(request.filter()).values().stream().mapToLong(Long::longValue).sum();
    long offset = Math.max(0, Math.min(request.offset(), (totalCount - 1) / PAGE_SIZE * PAGE_SIZE));
    return new ListResponse(
        reader.readSorted(request.filter(), request.order(), offset, PAGE_SIZE),
        offset,
        PAGE_SIZE,
        totalCount,
        reader.listTables(),
        Sql.queryStrings(connection, "SELECT DISTINCT name FROM rowship.office ORDER BY 1"));
  }

  private static Detail showConflict(Connection connection, long conflictId) throws SQLException {
    ConflictReader reader = new ConflictReader(connection);
    Conflict.Comparison comparison = reader.readComparison(conflictId, MAX_COMPARISON_LENGTH);
    return new Detail(
        comparison,
        comparison.conflict().kind().equals("foreign_key_violation")
            ? MissingParent.findParents(connection, comparison.conflict())
            : List.of(),
        CollisionConstraint.findCandidates(connection, comparison.conflict()),
        reader.readOtherReplacedRows(conflictId));
  }
}
