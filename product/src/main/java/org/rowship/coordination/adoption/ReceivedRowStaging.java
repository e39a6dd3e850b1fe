package org.rowship.coordination.adoption;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.log.PostgresSegmentStore;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.StoredHeads;
import org.rowship.storage.store.VisibleVersionVector;

/**
 * Sets aside what a discarded copy may hold alone, besides its own edits: the changes of other
 * offices, which may have lost their disks since, and the records of resolutions and migrations.
 */
public final class ReceivedRowStaging {
  private static final String INSERT =
      """
      INSERT INTO rowship.adopted_row (
        origin, edited_at, token_holder, table_id, shape_id, key, row_values, received_origin, received_counter, base_origin, base_counter)
      """;

  /** The other internal tables describe the network, which only the head office may change. */
  private static final Set<String> RECORD_TABLES =
      Set.of("rowship.resolution", "rowship.replaced_row", "rowship.discarded_entry");

  private final Connection connection;
  private final Catalog catalog;
  private final long origin;

  private ReceivedRowStaging(Connection connection, long origin) throws SQLException {
    this.connection = connection;
    catalog = CatalogReader.readCatalog(connection);
    this.origin = origin;
  }

  /** Copies all but {@code delivered}, inside the caller's transaction. Returns the row count. */
  public static long copyUndeliveredRows(Connection connection, VersionVector delivered)
      throws SQLException {
    ReceivedRowStaging staging =
        new ReceivedRowStaging(connection, RowStaging.createOrigin(connection));
    staging.copyStoredRows(delivered);
    VersionVector excluded = delivered.union(VisibleVersionVector.readVersionVector(connection));
    staging.copyLoggedChanges(
        new PostgresSegmentStore(connection).readChannelEnds().keySet(),
        ids -> ids.subtract(excluded));
    Sql.update(
        connection,
        """
        DELETE FROM rowship.adopted_row a USING rowship.adopted_row successor
        WHERE (a.received_origin, a.received_counter) = (successor.base_origin, successor.base_counter)
        """);
    return Sql.queryLong(
        connection, "SELECT count(*) FROM rowship.adopted_row WHERE origin = ?", staging.origin);
  }

  /** Adds the logged changes {@code unapplied} to the unproven rows that {@code origin} has. */
  static void copyUnprovenChanges(Connection connection, long origin, VersionVector unapplied)
      throws SQLException {
    if (unapplied.isEmpty()) {
      return;
    }
    new ReceivedRowStaging(connection, origin)
        .copyLoggedChanges(unapplied.countByOffice().keySet(), unapplied::intersect);
    Sql.execute(
        connection,
        """
        DELETE FROM rowship.adopted_row a USING rowship.adopted_row logged
        WHERE a.origin = %1$s AND logged.origin = %1$s AND (a.unproven_origin, a.unproven_counter) = (logged.received_origin, logged.received_counter);
        UPDATE rowship.adopted_row SET unproven_origin = received_origin, unproven_counter = received_counter, received_origin = NULL
        WHERE origin = %1$s AND received_origin IS NOT NULL;
        DELETE FROM rowship.adopted_row a USING rowship.adopted_row successor
        WHERE a.origin = %1$s AND successor.origin = %1$s AND (a.unproven_origin, a.unproven_counter) = (successor.base_origin, successor.base_counter)
        """
            .formatted(origin));
  }

  /** Deletes the received rows that the new copy has got by replication. */
  public static void deleteArrivedRows(Connection connection) throws SQLException {
    if (!Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM rowship.adopted_row WHERE received_origin IS NOT NULL)")) {
      return;
    }
    Sql.execute(
        connection,
        "DELETE FROM rowship.adopted_row a WHERE received_origin IS NOT NULL AND NOT "
            + StoredChanges.getUnknownCondition(
                VersionVectorStore.APPLIED.read(connection),
                "a.received_origin",
                "a.received_counter"));
  }

  private static boolean isStaged(Table table) {
    return !table.isInternal() || RECORD_TABLES.contains(table.name());
  }

  /** This office's own IDs may have been used twice, so their arrival would prove nothing. */
  private void copyStoredRows(VersionVector delivered) throws SQLException {
    int officeId = ChangeId.getOfficeId(origin);
    for (Table table : catalog.getTables()) {
      if (isStaged(table)) {
        Sql.update(
            connection,
            INSERT
                + """
                SELECT ?, edited_at, token_holder, table_id, shape_id, key, row_values,
                  CASE WHEN origin >> 48 <> ? THEN origin END, counter, NULL, NULL
                FROM %s WHERE t.counter > 0 AND %s AND %s
                """
                    .formatted(
                        StoredHeads.getRelation(table.schemaVersion()),
                        table.isInternal()
                            ? "t.row_values IS NOT NULL"
                            : "t.origin >> 48 <> " + officeId,
                        StoredChanges.getUnknownCondition(delivered, "t.origin", "t.counter")),
            origin,
            officeId);
      }
    }
  }

  /** A change is acknowledged once it is logged, which can be long before it is applied. */
  private void copyLoggedChanges(Set<Integer> channels, UnaryOperator<VersionVector> selector)
      throws SQLException {
    LoggedChanges.forEachBlock(connection, channels, selector, this::copyChanges);
  }

  private void copyChanges(List<Change> block) throws SQLException {
    Set<Integer> schemaVersionIds =
        catalog.getTables().stream()
            .filter(ReceivedRowStaging::isStaged)
            .map(table -> table.schemaVersion().id())
            .collect(Collectors.toSet());
    ChangeRelation relation =
        new ChangeRelation(
                catalog.upgradeChanges(block).stream()
                    .filter(change -> schemaVersionIds.contains(change.schemaVersionId()))
                    .toList())
            .withStamp()
            .withRowKey()
            .withBase()
            .withNumber("shape_id", WireType.INT4, Change::schemaVersionId)
            .withBytes("row_values", Change::values);
    Sql.update(
        connection,
        INSERT
            + "SELECT %s, edited_at, token_holder, table_id, shape_id, key, row_values, origin, counter, base_origin, base_counter FROM %s"
                .formatted(origin, relation.toSql()),
        relation.getParameters());
  }
}
