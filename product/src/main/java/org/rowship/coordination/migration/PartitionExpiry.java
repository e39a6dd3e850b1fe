package org.rowship.coordination.migration;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;

/**
 * Replaces a partition by a placeholder: an empty partition with the same bound that refuses each
 * row. Adjacent placeholders are joined, so that their number does not grow. Names are qualified.
 *
 * @param keepingOfficeId keeps the partition as a local table; 0 if none does
 * @param replacedNames the placeholders that the new one includes
 */
public record PartitionExpiry(
    String partitionName,
    String parentName,
    int keepingOfficeId,
    String placeholderName,
    String placeholderBound,
    List<String> replacedNames) {

  private static final String SIBLINGS =
      """
      SELECT c.oid::regclass::text, pg_get_expr(relpartbound, c.oid) FROM rowship.list_expiry_checks(?::regclass) k
        JOIN pg_class c ON c.oid = conrelid JOIN pg_inherits ON inhrelid = c.oid WHERE inhparent = ?::regclass ORDER BY 1
      """;

  /** A name has at most 63 bytes, and a character 4. */
  private static final String FREE_NAME =
      """
      SELECT name FROM pg_class, generate_series(1, 9999) n, format('%s.%I', relnamespace::regnamespace,
        concat(CASE WHEN octet_length(relname) > 51 THEN left(relname, 12) ELSE relname END, '_expired', nullif(n, 1))) name
      WHERE oid = ?::regclass AND (to_regclass(name) IS NULL AND to_regtype(name) IS NULL OR name = ANY (?)) LIMIT 1
      """;

  private record Partition(String name, BoundText bound) {}

  /** Throws {@link IllegalArgumentException} if {@code partitionName} cannot expire. */
  static PartitionExpiry planExpiry(
      Connection connection, Catalog catalog, String partitionName, int keepingOfficeId)
      throws SQLException {
    Table table = findTable(connection, catalog, partitionName);
    if (Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM rowship.list_expiry_checks(?::regclass) WHERE conrelid = ?::regclass)",
        table.name(),
        partitionName)) {
      throw new IllegalArgumentException(
          partitionName + " is the placeholder of partitions that have already expired");
    }
    new PartitionBounds(connection, table.schemaVersion()).readBounds(partitionName);
    Partition parent =
        Sql.queryOne(
            connection,
            "SELECT inhparent::regclass::text, pg_get_expr(relpartbound, oid) FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE oid = ?::regclass",
            row -> parsePartition(row.getString(1), row.getString(2)),
            partitionName);
    BoundText bound = parent.bound();
    List<String> replacedNames = new ArrayList<>();
    for (Partition sibling :
        Sql.query(
            connection,
            SIBLINGS,
            row -> parsePartition(row.getString(1), row.getString(2)),
            parent.name(),
            parent.name())) {
      BoundText joined = bound.joinBound(sibling.bound());
      if (joined != null) {
        bound = joined;
        replacedNames.add(sibling.name());
      }
    }
    return new PartitionExpiry(
        partitionName,
        parent.name(),
        keepingOfficeId,
        Sql.queryString(connection, FREE_NAME, parent.name(), replacedNames.toArray(String[]::new)),
        bound.toSql(),
        replacedNames);
  }

  /** Returns the replicated table of which {@code partitionName} is a partition. */
  static Table findTable(Connection connection, Catalog catalog, String partitionName)
      throws SQLException {
    return catalog.getUserTable(
        Sql.queryFirst(
                connection,
                "SELECT pg_partition_root(oid)::text FROM pg_class WHERE oid = ?::regclass AND relispartition",
                row -> row.getString(1),
                partitionName)
            .orElseThrow(
                () -> new IllegalArgumentException(partitionName + " is not a partition")));
  }

  private static Partition parsePartition(String name, String bound) {
    return new Partition(name, requireNonNull(BoundText.parseBound(bound)));
  }
}
