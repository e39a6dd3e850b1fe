package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.StoredFormat;
import org.rowship.storage.catalog.TableInstaller;

/** Plans and issues the expiry of a partition at the head office. */
public final class ExpiryIssuer {
  private static final String SIZE =
      "SELECT sum(pg_total_relation_size(member)) FROM rowship.get_table_tree(?::regclass) member";

  private final OfficeDirectory office;

  /** A foreign key to the partition's table, and how many rows refer to the partition. */
  public record Reference(String foreignKey, String table, long rowCount) {}

  /**
   * What an expiry removes at the head office.
   *
   * @param obstacles why it would be refused
   */
  public record Plan(
      PartitionExpiry expiry, long byteCount, List<Reference> references, List<String> obstacles) {}

  public ExpiryIssuer(OfficeDirectory office) {
    this.office = office;
  }

  /** Takes the names as a user has typed them. */
  public Plan planExpiry(String partitionName, @Nullable String keepingOfficeName)
      throws SQLException {
    try (Connection connection = office.getDatabase().connect()) {
      StoredFormat.requireCurrent(connection);
      String name =
          TableInstaller.findName(connection, partitionName)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "partition " + partitionName + " does not exist"));
      PartitionExpiry expiry =
          PartitionExpiry.planExpiry(
              connection,
              CatalogReader.readCatalog(connection),
              name,
              keepingOfficeName == null
                  ? Office.NONE
                  : findKeepingOfficeId(connection, keepingOfficeName));
      PartitionReferences reader = new PartitionReferences(connection, name);
      List<String> obstacles = new ArrayList<>(describeOutdatedOffices(connection));
      for (String dependent : reader.describeDependents()) {
        obstacles.add("%s uses %s; drop or change it first".formatted(dependent, name));
      }
      List<Reference> references = new ArrayList<>();
      for (PartitionReferences.ForeignKey key : reader.readForeignKeys()) {
        long rowCount = reader.countRows(key);
        references.add(new Reference(key.name(), key.tableName(), rowCount));
        if (rowCount > 0) {
          obstacles.add(
              "%d rows of %s refer to %s by the foreign key %s; delete them or expire their partition first"
                  .formatted(rowCount, key.tableName(), name, key.name()));
        }
      }
      return new Plan(expiry, Sql.queryLong(connection, SIZE, name), references, obstacles);
    }
  }

  /** Scans the partition. */
  public long countRows(PartitionExpiry expiry) throws SQLException {
    try (Connection connection = office.getDatabase().connect()) {
      return Sql.queryLong(connection, "SELECT count(*) FROM " + expiry.partitionName());
    }
  }

  public MigrationIssuer.Report issueExpiry(PartitionExpiry expiry, MigrationIssuer.Options options)
      throws SQLException, InterruptedException {
    return new MigrationIssuer(
            office,
            options,
            (connection, change, catalog) -> {
              if (!describeOutdatedOffices(connection).isEmpty()
                  || !expiry.equals(
                      PartitionExpiry.planExpiry(
                          connection, catalog, expiry.partitionName(), expiry.keepingOfficeId()))) {
                throw new IllegalStateException(
                    "the table or the offices have changed since the command began; repeat it");
              }
            })
        .issueMigration(SchemaChange.ofExpiry(expiry));
  }

  private static List<String> describeOutdatedOffices(Connection connection) throws SQLException {
    return Sql.queryStrings(connection, "SELECT unnest(rowship.get_outdated_offices(5))").stream()
        .map(
            "%s may run a release before 0.5.0, which cannot expire a partition; upgrade, start or retire it"
                ::formatted)
        .toList();
  }

  private static int findKeepingOfficeId(Connection connection, String name) throws SQLException {
    int officeId =
        Sql.queryInt(
            connection, "SELECT max(id) FROM rowship.office WHERE name = ? AND NOT retired", name);
    if (officeId == Office.NONE) {
      throw new IllegalArgumentException("--keep-at names " + name + ", which is no active office");
    } else if (Sql.queryBoolean(
        connection, "SELECT ? IN (SELECT office_id FROM rowship.office_subscription)", officeId)) {
      throw new IllegalArgumentException(
          "--keep-at names the partial office " + name + "; expected an office with all rows");
    }
    return officeId;
  }
}
