package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.StampColumns;
import org.rowship.storage.catalog.Table;

/**
 * A replicated table before or after a migration's script. OIDs and column numbers identify its
 * parts across renames.
 *
 * @param columns by name
 * @param definition as the DDL guard compares it
 * @param fileNodes changes when the rows are rewritten
 * @param memberOids the table and its partitions, as an SQL array
 */
record TableDefinition(
    Table table,
    Map<String, Attribute> columns,
    List<Invariant> invariants,
    List<Constraint> constraints,
    List<ConstraintNames.Entry> namedObjects,
    String definition,
    String fileNodes,
    String memberOids) {

  record Attribute(int number, ColumnType type, boolean isNotNull) {}

  /**
   * Something that changes in the earlier schema version rely on.
   *
   * @param typeOid the type that it describes, or 0 if it describes the table
   */
  record Invariant(long typeOid, String identity, String description) {}

  /**
   * A CHECK or NOT NULL constraint, with the lowest column number that it restricts, or 0 for a
   * domain.
   */
  record Constraint(
      String identity,
      int columnNumber,
      String description,
      boolean hasGeneratedColumn,
      List<String> functionDigests) {}

  private static final String TARGET =
      "WITH target AS (SELECT ?::regclass AS relation), used AS (SELECT rowship.get_used_types(relation) AS type_oid FROM target) ";

  private static final String COLUMNS =
      """
      SELECT a.attname, a.attnum, a.atttypid::int8, CASE WHEN b.base_oid < 16384 THEN t.typname ELSE '' END, b.base_modifier,
        b.base_oid <> a.atttypid, a.attnotnull OR (SELECT typnotnull FROM pg_type WHERE oid = a.atttypid)
      FROM pg_attribute a, rowship.get_base_type(a.atttypid, a.atttypmod) b, pg_type t
      WHERE a.attrelid = ?::regclass AND a.attnum > 0 AND t.oid = b.base_oid
      """;

  private static final String INVARIANTS =
      TARGET
          + """
          SELECT 0::int8, 'key ' || conkey::text, 'its primary key' FROM target, pg_constraint WHERE conrelid = relation AND contype = 'p'
          UNION ALL
          SELECT 0, concat_ws(' ', 'stamp', attnum, attname, atttypid), 'the column ' || attname
          FROM target, pg_attribute WHERE attrelid = relation AND attname::text = ANY (?)
          UNION ALL
          SELECT 0, concat_ws(' ', 'partition', oid, relpartbound), 'the partition ' || member
          FROM target, rowship.get_table_tree(relation) member JOIN pg_class ON oid = member
          UNION ALL
          SELECT 0, concat_ws(' ', 'expiry', oid), 'the constraint ' || conname FROM target, rowship.list_expiry_checks(relation)
          UNION ALL
          SELECT 0, concat_ws(' ', 'trigger', g.oid, tgname, tgenabled, tgfoid), 'the trigger ' || tgname
          FROM target, rowship.get_table_tree(relation) member, pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
          WHERE tgrelid = member AND p.pronamespace = 'rowship'::regnamespace
          UNION ALL
          SELECT type_oid::int8, oid || ' ' || enumlabel, format('the value %L of %s', enumlabel, type_oid::regtype)
          FROM used JOIN pg_enum ON enumtypid = type_oid
          UNION ALL
          SELECT type_oid::int8, type_oid || array_agg(ARRAY[atttypid::int8, atttypmod] ORDER BY attnum)::text, 'the attributes of ' || type_oid::regtype
          FROM used JOIN pg_type t ON t.oid = type_oid JOIN pg_attribute ON attrelid = t.typrelid GROUP BY type_oid
          """;

  private static final String CONSTRAINTS =
      TARGET
          + """
          , attribute AS (
            SELECT a.attrelid, a.attnum, a.attname, a.atttypid, root.attnum AS column_number, a.attgenerated <> '' AS is_generated,
              a.attnotnull AND (member = relation OR NOT root.attnotnull) AS has_own_not_null
            FROM target, rowship.get_table_tree(relation) member, pg_attribute a JOIN pg_attribute root USING (attname)
            WHERE a.attrelid = member AND root.attrelid = relation)
          SELECT concat_ws(' ', conrelid, conkey, regexp_replace(conbin::text, ':location -?\\d+', '', 'g')),
            min(column_number), 'the constraint ' || conname, bool_or(is_generated),
            ARRAY(SELECT definition_digest FROM rowship.list_called_functions('pg_constraint', pg_constraint.oid))
          FROM pg_constraint LEFT JOIN attribute ON attrelid = conrelid AND attnum = ANY (conkey)
          WHERE contype = 'c' AND conrelid IN (SELECT attrelid FROM attribute) AND coninhcount = 0 GROUP BY 1, 3, 5
          UNION ALL
          SELECT concat_ws(' ', 'not null', attrelid, attnum), column_number, 'NOT NULL on ' || attname, is_generated, '{}' FROM attribute WHERE has_own_not_null
          UNION ALL
          SELECT 'domain not null ' || oid, min(column_number), 'NOT NULL on ' || oid::regtype, bool_or(is_generated), '{}'
          FROM used JOIN pg_type ON oid = type_oid LEFT JOIN attribute ON atttypid = type_oid WHERE typnotnull GROUP BY oid
          UNION ALL
          SELECT 'domain ' || oid, 0, 'the constraint ' || conname, false, '{}' FROM used, pg_constraint WHERE contypid = type_oid AND contype = 'c'
          """;

  static TableDefinition read(Connection connection, Table table) throws SQLException {
    Map<String, Attribute> columns = new HashMap<>();
    Sql.forEachRow(
        connection,
        COLUMNS,
        row ->
            columns.put(
                row.getString(1),
                new Attribute(
                    row.getInt(2),
                    new ColumnType(
                        row.getLong(3), row.getString(4), row.getInt(5), row.getBoolean(6)),
                    row.getBoolean(7))),
        table.name());
    List<Invariant> invariants =
        Sql.query(
            connection,
            INVARIANTS,
            row -> new Invariant(row.getLong(1), row.getString(2), row.getString(3)),
            table.name(),
            StampColumns.NAMES.toArray(String[]::new));
    List<Constraint> constraints =
        Sql.query(
            connection,
            CONSTRAINTS,
            row ->
                new Constraint(
                    row.getString(1),
                    row.getInt(2),
                    row.getString(3),
                    row.getBoolean(4),
                    Sql.getStrings(row, 5)),
            table.name());
    List<ConstraintNames.Entry> namedObjects =
        new ConstraintNames(connection, table.name()).readEntries();
    return Sql.queryOne(
        connection,
        TARGET
            + "SELECT rowship.describe_table(relation)::text, ARRAY(SELECT pg_relation_filenode(member) FROM rowship.get_table_tree(relation) member ORDER BY 1)::text, ARRAY(SELECT rowship.get_table_tree(relation)::int8)::text FROM target",
        row ->
            new TableDefinition(
                table,
                columns,
                invariants,
                constraints,
                namedObjects,
                row.getString(1),
                row.getString(2),
                row.getString(3)),
        table.name());
  }

  Attribute getColumn(String name) {
    return Objects.requireNonNull(columns.get(name));
  }

  /** Returns the name of the column {@code number}, or null if there is none. */
  @Nullable String findName(int number) {
    return columns.entrySet().stream()
        .filter(entry -> entry.getValue().number() == number)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }
}
