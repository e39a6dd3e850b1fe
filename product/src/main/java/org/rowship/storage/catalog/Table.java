package org.rowship.storage.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.subset.Scope;
import org.rowship.core.topology.TableWriters;

/**
 * A replicated table.
 *
 * @param observesEachChange whether it has a trigger that fires for applied changes
 */
public record Table(
    SchemaVersion schemaVersion,
    boolean token,
    @Nullable String tokenCondition,
    boolean observesEachChange,
    WriteTraits writeTraits,
    Scope scope,
    TableWriters writers) {
  public List<Column> getScopeColumns() {
    return scope.keyIndexes().stream().map(schemaVersion.keyColumns()::get).toList();
  }

  /** Returns this table for statements on its partition {@code partitionName}. */
  public Table toPartition(String partitionName) {
    return new Table(
        schemaVersion.toShadow(partitionName),
        token,
        tokenCondition,
        observesEachChange,
        writeTraits,
        scope,
        writers);
  }

  public int id() {
    return schemaVersion.tableId();
  }

  /** Returns whether this is one of Rowship's own replicated tables. */
  public boolean isInternal() {
    return name().startsWith("rowship.");
  }

  /**
   * Returns whether this office may be creating a token for the key of a first {@code insert}. Only
   * the key's tombstone entry orders the two. An added or adopted row has epoch 0.
   */
  public boolean canRaceWithFirstToken(Change insert) {
    return token && (tokenCondition != null || insert.stamp().tokenEpoch() == 0);
  }

  /** Returns the quoted, qualified name. */
  public String name() {
    return schemaVersion.tableName();
  }
}
