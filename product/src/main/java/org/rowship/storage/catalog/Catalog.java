package org.rowship.storage.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.WriterRule;
import org.rowship.core.subset.Scope;
import org.rowship.core.subset.TableScopes;
import org.rowship.platform.database.SqlStates;

/** The replicated tables at one moment. */
public final class Catalog implements TableScopes {

  private final long version;
  private final SchemaVersionHistory history;
  private final String mismatchCause;
  private final WriterRule writerRule;
  private final ImmutableMap<Integer, Table> tablesById;
  private final Set<Integer> observedTableIds;
  private final Map<Integer, Scope> scopesByTableId;
  private final ImmutableMap<Integer, SchemaVersion> schemaVersionsById;

  Catalog(
      long version,
      SchemaVersionHistory history,
      String mismatchCause,
      List<Table> tables,
      WriterRule writerRule,
      Map<Integer, Scope> scopesByTableId) {
    this.writerRule = writerRule;
    this.scopesByTableId = scopesByTableId;
    this.history = history;
    this.mismatchCause = mismatchCause;
    this.version = version;
    tablesById = Maps.uniqueIndex(tables, Table::id);
    observedTableIds =
        Set.copyOf(Maps.filterValues(tablesById, Table::observesEachChange).keySet());
    schemaVersionsById =
        Maps.uniqueIndex(tables.stream().map(Table::schemaVersion).toList(), SchemaVersion::id);
  }

  /** Returns the row count of {@code rowship.catalog_change} before the tables were read. */
  public long getVersion() {
    return version;
  }

  public WriterRule getWriterRule() {
    return writerRule;
  }

  public Collection<Table> getTables() {
    return tablesById.values();
  }

  /** Omits Rowship's own replicated tables. */
  public List<Table> getUserTables() {
    return getTables().stream().filter(table -> !table.isInternal()).toList();
  }

  /** Takes a quoted, qualified name from a user's input. */
  public Table getUserTable(String name) {
    return getUserTables().stream()
        .filter(table -> table.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("table " + name + " is not replicated"));
  }

  public boolean observesEachChange() {
    return !observedTableIds.isEmpty();
  }

  public boolean observesEachChange(int tableId) {
    return observesEachChange() && observedTableIds.contains(tableId);
  }

  /**
   * Converts changes of earlier schema versions to the current ones, and omits those of removed
   * tables or expired partitions, and the transfers of invalid keys.
   */
  public List<Change> upgradeChanges(List<Change> changes) {
    return history.isEmpty() && changes.stream().noneMatch(Change::isInvalidTransfer)
        ? changes
        : changes.stream()
            .filter(change -> !change.isInvalidTransfer() && !isExpired(change.key()))
            .map(history::upgradeChange)
            .filter(Objects::nonNull)
            .toList();
  }

  /**
   * Returns those of {@code changes} from which a migration discards values that the head office
   * had not seen, each in the schema version before that migration.
   */
  public Map<DiscardedColumns, List<Change>> groupByDiscardedColumns(
      Supplier<Connection> connection, List<Change> changes) throws SQLException {
    return history.groupByDiscardedColumns(connection, this, changes);
  }

  /** Returns whether a migration has expired the partition of {@code key}. */
  public boolean isExpired(RowKey key) {
    return history.isExpired(key);
  }

  /** Returns whether a migration has removed the table of {@code change}. */
  public boolean isRemoved(Change change) {
    return history.upgradeChange(change) == null;
  }

  /** Returns whether {@code schemaVersionId} is a current or an earlier schema version here. */
  public boolean hasSchemaVersion(int schemaVersionId) {
    return schemaVersionsById.containsKey(schemaVersionId) || history.contains(schemaVersionId);
  }

  /** Describes a current or an earlier schema version. */
  public ColumnNames getColumnNames(int schemaVersionId) {
    return history.getColumnNames(schemaVersionId, schemaVersionsById);
  }

  @Override
  public @Nullable Scope findScope(Change change) {
    int tableId = change.key().tableId();
    return tablesById.containsKey(tableId) || isRemoved(change)
        ? scopesByTableId.getOrDefault(tableId, Scope.SHARED)
        : null;
  }

  public @Nullable Table findTable(int tableId) {
    return tablesById.get(tableId);
  }

  public Table getTable(int tableId) throws SQLException {
    Table table = tablesById.get(tableId);
    if (table == null) {
      throw new SQLException(
          "a change is for table ID "
              + tableId
              + ", which this office does not replicate: "
              + mismatchCause,
          SqlStates.UNDEFINED_OBJECT);
    }
    return table;
  }

  public SchemaVersion getSchemaVersion(int tableId, int schemaVersionId) throws SQLException {
    SchemaVersion schemaVersion = schemaVersionsById.get(schemaVersionId);
    if (schemaVersion == null || schemaVersion.tableId() != tableId) {
      throw new SQLException(
          "a change of "
              + getTable(tableId).name()
              + " has a schema version that this office does not know: "
              + mismatchCause,
          SqlStates.UNDEFINED_OBJECT);
    }
    return schemaVersion;
  }
}
