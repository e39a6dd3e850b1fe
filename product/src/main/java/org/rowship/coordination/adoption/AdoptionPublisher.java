package org.rowship.coordination.adoption;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.rowship.core.change.Change;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.log.VersionVectorStore;

/**
 * Publishes the approved rows that were set aside. Their change IDs are stored with them, so the
 * log drops a page that is published again after a crash.
 */
public final class AdoptionPublisher {
  /** An unreported loser can still be deleted, and a migration can have changed the values. */
  private static final String DELETE_LOGGED_LOSERS =
      """
      DELETE FROM rowship.adopted_row a WHERE a.origin = ? AND EXISTS (
        SELECT FROM rowship.conflict_entry e WHERE (e.table_id, e.key, e.edited_at) = (a.table_id, a.key, a.edited_at) AND e.is_reported
          AND (e.row_values IS NOT DISTINCT FROM a.row_values OR (e.origin, e.counter) = (a.unproven_origin, a.unproven_counter)))
      """;

  private final Connection connection;
  private final StagedRows rows;
  private final DemotedChanges demoted;

  /** Takes over the auto-commit {@code connection}. */
  public AdoptionPublisher(Connection connection, DemotedChanges demoted) throws SQLException {
    this.connection = connection;
    this.demoted = demoted;
    rows = new StagedRows(connection);
  }

  /** Lets the agent publish all rows that are set aside now. */
  public static void approveRows(Connection connection) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.approved_adoption SELECT DISTINCT origin FROM rowship.adopted_row ON CONFLICT DO NOTHING");
  }

  /**
   * Approves the rows of {@code origin}, including those that the table still has. Another history
   * can replace them later.
   */
  public static void approveDisputedRows(Connection connection, long origin) throws SQLException {
    Sql.execute(
        connection,
        "INSERT INTO rowship.approved_adoption VALUES (%1$s) ON CONFLICT DO NOTHING; INSERT INTO rowship.disputed_adoption VALUES (%1$s)"
            .formatted(origin));
  }

  /**
   * Publishes the values that migrations have dropped, and returns whether any rows are approved.
   */
  public static boolean preparePublication(Connection connection) throws SQLException {
    DroppedValues.publishValues(connection);
    PendingPublications.approveFirstRuns(connection);
    return Sql.queryBoolean(
        connection,
        "SELECT has_rows AND EXISTS (TABLE rowship.approved_adoption) FROM rowship.local_state");
  }

  /** {@code headId} is the first holder of each protected row that the network lacks. */
  public void publishApprovedRows(Catalog catalog, int headId)
      throws SQLException, InterruptedException, ExecutionException {

    List<Long> origins =
        Sql.queryLongs(
            connection,
            "SELECT origin FROM rowship.approved_adoption, rowship.local_state WHERE has_rows");
    // The rows of an earlier adoption are the network's.
    VersionVector networkChanges =
        origins.isEmpty()
            ? VersionVector.EMPTY
            : VersionVectorStore.APPLIED
                .read(connection)
                .filterOrigins(origin -> !origins.contains(origin));
    for (long origin : origins) {
      publishOrigin(catalog, headId, origin, networkChanges);
    }
  }

  private void publishOrigin(Catalog catalog, int headId, long origin, VersionVector networkChanges)
      throws SQLException, InterruptedException, ExecutionException {
    deleteLoggedLosers(origin);
    for (List<Change> page = readPage(origin, 0); !page.isEmpty(); ) {
      publishPage(catalog, headId, page, networkChanges);
      long lastCounter = page.get(page.size() - 1).id().counter();
      Sql.update(
          connection,
          "DELETE FROM rowship.adopted_row WHERE origin = ? AND counter BETWEEN ? AND ?",
          origin,
          page.get(0).id().counter(),
          lastCounter);
      page = readPage(origin, lastCounter);
    }
    Sql.update(connection, "DELETE FROM rowship.approved_adoption WHERE origin = ?", origin);
  }

  /** Publishing a row whose original is a loser would list that edit twice. */
  private void deleteLoggedLosers(long origin) throws SQLException {
    connection.setAutoCommit(false);
    Sql.execute(connection, "SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on");
    Sql.update(connection, DELETE_LOGGED_LOSERS, origin);
    connection.commit();
    connection.setAutoCommit(true);
  }

  /** Skips the rows of other origins, which may not be approved. */
  private List<Change> readPage(long origin, long afterCounter) throws SQLException {
    List<Long> counters =
        Sql.queryLongs(
            connection,
            "SELECT counter FROM rowship.adopted_row WHERE origin = ? AND counter > ? ORDER BY counter LIMIT 1",
            origin,
            afterCounter);
    return counters.isEmpty() ? List.of() : rows.readPage(counters.get(0) - 1);
  }

  private void publishPage(
      Catalog catalog, int headId, List<Change> page, VersionVector networkChanges)
      throws SQLException, InterruptedException, ExecutionException {
    long origin = page.get(0).id().origin();
    boolean isDisputed =
        Sql.queryBoolean(connection, "SELECT ? IN (TABLE rowship.disputed_adoption)", origin);
    List<Change> changes = new ArrayList<>();
    for (StagedRows.Comparison row : rows.compareRows(catalog, page)) {
      Change change = AdoptedResolutions.convertChange(catalog, row.change());
      if (change != null && (isDisputed || row.outcome() != StagedRows.Outcome.EQUAL)) {
        changes.add(change.demote(origin, change.stamp().tokenHolder() == 0 ? 0 : headId));
      }
    }
    // The counters of deleted rows would stay gaps in each version vector.
    demoted.appendSegment(
        origin,
        CounterSet.ofRange(page.get(0).id().counter(), page.get(page.size() - 1).id().counter()),
        DemotedRank.rankBelowStoredRows(connection, catalog, changes, networkChanges));
  }
}
