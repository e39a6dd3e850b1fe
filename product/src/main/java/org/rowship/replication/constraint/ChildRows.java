package org.rowship.replication.constraint;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.TableConstraints.ForeignKey;
import org.rowship.replication.constraint.TableConstraints.Reference;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.ChangeRelation;

/** Finds the rows that reference given parents by one foreign key. */
final class ChildRows {
  private static final String HAS_INDEX =
      """
      SELECT EXISTS (
        SELECT FROM pg_index JOIN pg_attribute ON (attrelid, attnum) = (indrelid, indkey[0])
        WHERE indrelid = ?::regclass AND indisvalid AND indpred IS NULL AND indcollation[0] = attcollation
          AND concat('"', replace(attname, '"', '""'), '"') = ANY (?))
      """;

  private final Connection connection;
  private final TableConstraints parent;
  private final SchemaVersion child;
  private final ForeignKey key;

  ChildRows(Connection connection, TableConstraints parent, SchemaVersion child, ForeignKey key) {
    this.connection = connection;
    this.parent = parent;
    this.child = child;
    this.key = key;
  }

  /** Returns whether {@link #readKeys} needs no scan of the referencing table. */
  boolean hasIndex() throws SQLException {
    return Sql.queryBoolean(
        connection,
        HAS_INDEX,
        child.tableName(),
        key.references().stream()
            .filter(reference -> reference.childCast().isEmpty())
            .map(Reference::childColumn)
            .toArray(String[]::new));
  }

  /** The result can repeat a key, and have rows of a partition that lacks the constraint. */
  List<RowKey> readKeys(List<RowKey> parentKeys, int maxCount) throws SQLException {
    SchemaVersion parentVersion = parent.schemaVersion();
    ChangeRelation relation =
        ChangeRelation.ofKeys(
            parentVersion,
            parentKeys.stream().map(rowKey -> Change.ofKey(rowKey, parentVersion.id())).toList());
    return Sql.query(
        connection,
        "SELECT %s FROM %s, %s, LATERAL (SELECT * FROM %s t WHERE %s OFFSET 0) p JOIN %s t ON %s LIMIT %s"
            .formatted(
                child.getKeyImage("t"),
                relation.toSql(),
                parent.selectKey(),
                parentVersion.tableName(),
                parent.probeKey(),
                child.tableName(),
                key.references().stream()
                    .map(reference -> reference.getComparison("p." + reference.parentColumn()))
                    .collect(Collectors.joining(" AND ")),
                maxCount),
        row -> new RowKey(child.tableId(), row.getBytes(1)),
        relation.getParameters());
  }
}
