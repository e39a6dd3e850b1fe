package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;

/**
 * Sends updates and deletes to the partitions that have their rows. A statement on the whole table
 * plans, locks and opens every partition and index.
 */
public final class PartitionWriter {
  /** With fewer partitions and indexes, a statement on the whole table costs less than a lookup. */
  private static final int MIN_RELATION_COUNT = 256;

  /** Changes that are spread further are cheaper in one statement. */
  private static final int MAX_LOOKUP_COUNT = 32;

  /** One of {@link RowStore}'s writes. */
  @FunctionalInterface
  public interface Write {
    /** Returns the changes that it skipped. */
    List<Change> writeRows(RowStore rows, List<Change> changes) throws SQLException;
  }

  private PartitionWriter() {}

  /** Only constants prune at plan time, and the cast from text to another type is none. */
  public static boolean isWorthwhile(Table table) {
    return table.writeTraits().relationCount() >= MIN_RELATION_COUNT
        && !table.observesEachChange()
        && table.schemaVersion().keyColumns().stream()
            .allMatch(column -> column.wireType() != WireType.TEXT || column.isString());
  }

  /**
   * Returns the changes that {@code write} skipped. A partition skips the rows of the others, so
   * one of its keys is enough to find it. The session must use generic plans.
   */
  public static List<Change> writeRows(
      Connection connection, Table table, List<Change> changes, Write write) throws SQLException {
    List<Change> remaining = new ArrayList<>(changes);
    List<Change> skipped = new ArrayList<>();
    Set<String> writtenNames = new HashSet<>();

    for (int count = 0; count < MAX_LOOKUP_COUNT && !remaining.isEmpty(); count++) {
      int sampleIndex = remaining.size() / 2;
      Optional<String> name =
          findPartition(connection, table.schemaVersion(), remaining.get(sampleIndex));

      if (name.isPresent() && writtenNames.add(name.get())) {
        RowStore partition = new RowStore(() -> connection, table.toPartition(name.get()));
        remaining = new ArrayList<>(write.writeRows(partition, remaining));
      } else {
        skipped.add(remaining.remove(sampleIndex));
      }
    }
    skipped.addAll(write.writeRows(new RowStore(() -> connection, table), remaining));
    return skipped;
  }

  /** Returns the partition with the row of {@code key}, if the agent may write it directly. */
  private static Optional<String> findPartition(
      Connection connection, SchemaVersion table, Change key) throws SQLException {
    List<String> conditions = new ArrayList<>(List.of("cardinality(?) = 1"));
    for (Column column : table.keyColumns()) {
      conditions.add("t." + column.getQuotedName() + " = " + column.keyFromWire("((?)[1])"));
    }
    Sql.execute(connection, "SET LOCAL plan_cache_mode = force_custom_plan");
    Optional<String> name =
        Sql.queryFirst(
            connection,
            """
            SELECT t.tableoid::regclass::text FROM %s t WHERE %s AND has_table_privilege(t.tableoid, 'SELECT')
              AND has_table_privilege(t.tableoid, 'UPDATE') AND has_table_privilege(t.tableoid, 'DELETE')
            """
                .formatted(table.tableName(), String.join(" AND ", conditions)),
            row -> row.getString(1),
            ChangeRelation.ofKeys(table, List.of(key)).getParameters());
    Sql.execute(connection, "SET LOCAL plan_cache_mode = force_generic_plan");
    return name;
  }
}
