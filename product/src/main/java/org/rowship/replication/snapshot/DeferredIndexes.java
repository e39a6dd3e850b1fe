package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;

/**
 * Indexes that a first copy drops and creates again in its transaction, which holds the tables'
 * locks anyway. One sort is several times faster than an insertion for each row.
 */
final class DeferredIndexes {
  /** Selects the indexes that enforce nothing and that their definition restores completely. */
  private static final String INDEXES =
      """
      SELECT c.oid::regclass::text, pg_get_indexdef(c.oid) FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
      WHERE i.indrelid = ?::regclass AND i.indisvalid AND NOT (i.indisunique OR i.indisexclusion OR i.indisclustered)
        AND i.indexprs IS NULL AND i.indpred IS NULL AND c.relkind = 'i' AND c.reltablespace = 0
        AND c.relam = (SELECT oid FROM pg_am WHERE amname = 'btree') AND has_schema_privilege(c.relnamespace, 'CREATE')
        AND obj_description(c.oid, 'pg_class') IS NULL AND NOT EXISTS (
          SELECT FROM pg_depend WHERE (refclassid = 'pg_class'::regclass AND refobjid = c.oid)
            OR (classid = 'pg_class'::regclass AND objid = c.oid AND (deptype <> 'a' OR refobjid <> i.indrelid)))
      """;

  private record Index(String name, String definition) {}

  private final List<Index> indexes = new ArrayList<>();

  /** Drops none if there is a replica trigger, which may use them or leave events pending. */
  void dropIndexes(Connection connection, Catalog catalog) throws SQLException {
    if (catalog.observesEachChange()) {
      return;
    }
    for (Table table : catalog.getTables()) {
      if (!table.isInternal()) {
        indexes.addAll(
            Sql.query(
                connection,
                INDEXES,
                row -> new Index(row.getString(1), row.getString(2)),
                table.name()));
      }
    }
    for (Index index : indexes) {
      Sql.execute(connection, "DROP INDEX " + index.name());
    }
  }

  void createIndexes(Connection connection) throws SQLException {
    for (Index index : indexes) {
      Sql.execute(connection, "SET LOCAL default_tablespace = ''; " + index.definition());
    }
  }
}
