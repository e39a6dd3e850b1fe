package org.rowship.replication.constraint;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.TableConstraints.ForeignKey;
import org.rowship.replication.constraint.TableConstraints.Index;
import org.rowship.replication.constraint.TableConstraints.Reference;
import org.rowship.replication.constraint.TableConstraints.RelaxedCheck;
import org.rowship.replication.constraint.TableConstraints.Term;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.RelaxedChecks;
import org.rowship.storage.catalog.Table;

/** Reads the constraints that span rows from PostgreSQL's catalog. */
final class ConstraintReader {
  private static final Pattern QUOTED_TEXT_OR_QUESTION_MARK =
      Pattern.compile("'[^']*'|\"[^\"]*\"|\\?");
  private static final String OPERATOR =
      "(SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) FROM pg_operator WHERE oid = #)";
  private static final String COLLATION =
      "coalesce((SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname) FROM pg_collation WHERE oid = #), '')";

  /**
   * A unique index compares with the equality of its B-tree operator class, which is strategy 3. A
   * domain does not match {@code anyenum}; CASE has its base type, and the planner removes it. An
   * operator class also accepts binary-coercible types, whose own equality can differ.
   */
  private static final String INDEXES =
      """
      SELECT ARRAY(SELECT format(CASE WHEN o.opcintype = 'anyenum'::regtype THEN '(CASE WHEN true THEN %%s END)'
              WHEN EXISTS (SELECT FROM pg_cast WHERE casttarget = o.opcintype AND castmethod = 'b' AND castcontext = 'i') THEN '((%%s)::%%s)' ELSE '(%%s)' END,
            pg_get_indexdef(i.indexrelid, n, false), format_type(o.opcintype, -1)) || %s
          FROM generate_series(1, i.indnkeyatts) n JOIN pg_opclass o ON o.oid = i.indclass[n - 1] ORDER BY n),
        ARRAY(SELECT %s FROM generate_series(1, i.indnkeyatts) n JOIN pg_opclass o ON o.oid = i.indclass[n - 1]
          LEFT JOIN pg_amop a ON (a.amopfamily, a.amoplefttype, a.amoprighttype, a.amopstrategy) = (o.opcfamily, o.opcintype, o.opcintype, 3)
          ORDER BY n),
        format('(%%s) AND (%%s)', coalesce(pg_get_expr(i.indpred, i.indrelid), 'true'), coalesce(pg_get_partition_constraintdef(i.indrelid), 'true')),
        i.indnullsnotdistinct, i.indisexclusion, NOT i.indimmediate
      FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
        LEFT JOIN pg_constraint k ON k.conindid = i.indexrelid AND k.conexclop IS NOT NULL
      WHERE ?::regclass IN (i.indrelid, pg_partition_root(i.indrelid)) AND (i.indisunique OR i.indisexclusion)
        AND NOT i.indisprimary AND NOT c.relispartition
      """
          .formatted(
              COLLATION.replace("#", "i.indcollation[n - 1]"),
              OPERATOR.replace("#", "coalesce(k.conexclop[n], a.amopopr)"));

  /** A local table can belong to a role that gives the agent no privileges. */
  private static final String FOREIGN_KEYS =
      """
      SELECT k.conrelid::regclass || '.' || k.conname, coalesce(child.table_id, 0), coalesce(parent.table_id, 0),
        CASE WHEN k.conrelid = child.relation THEN 'true'
          ELSE format('t.tableoid IN (SELECT rowship.get_table_tree(%%L))', k.conrelid::regclass) END,
        k.confrelid::regclass::text, r.*, has_any_column_privilege(k.confrelid, 'UPDATE') AS is_lockable,
        to_jsonb(k.*) ->> 'conperiod' = 'true' AS has_period, k.conrelid::regclass::text AS child_name
      FROM pg_constraint k LEFT JOIN rowship.replicated_table child ON child.relation IN (k.conrelid, pg_partition_root(k.conrelid))
        LEFT JOIN rowship.replicated_table parent ON parent.relation IN (k.confrelid, pg_partition_root(k.confrelid)),
        LATERAL (SELECT array_agg(c.attname::text ORDER BY n), array_agg(p.attname::text ORDER BY n),
            array_agg(format_type(p.atttypid, -1) ORDER BY n), array_agg(%s ORDER BY n), array_agg(%s ORDER BY n),
            array_agg(rowship.format_operand_cast(o.oprleft, p.atttypid) ORDER BY n),
            array_agg(rowship.format_operand_cast(o.oprright, c.atttypid) ORDER BY n)
          FROM generate_subscripts(k.conkey, 1) n JOIN pg_operator o ON o.oid = k.conpfeqop[n]
            JOIN pg_attribute c ON c.attrelid = k.conrelid AND c.attnum = k.conkey[n]
            JOIN pg_attribute p ON p.attrelid = k.confrelid AND p.attnum = k.confkey[n]) r
      WHERE k.contype = 'f' AND k.conparentid = 0 AND to_jsonb(k.*) ->> 'conenforced' IS DISTINCT FROM 'false'
        AND coalesce(child.table_id, parent.table_id) IS NOT NULL AND rowship.can_read_table(k.confrelid)
        AND (child.table_id IS NOT NULL OR rowship.can_read_table(k.conrelid) AND NOT row_security_active(k.conrelid))
      """
          .formatted(
              OPERATOR.replace("#", "k.conpfeqop[n]"), COLLATION.replace("#", "p.attcollation"));

  private static final String COLUMNS =
      """
      SELECT a.attname, %s, '(' || pg_get_expr(d.adbin, d.adrelid) || ')::' || format_type(a.atttypid, a.atttypmod)
      FROM pg_attribute a LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum AND a.attgenerated <> ''
      WHERE a.attrelid = ?::regclass AND a.attnum > 0 AND NOT a.attisdropped
      """
          .formatted(COLLATION.replace("#", "a.attcollation"));

  private ConstraintReader() {}

  /** Returns the constraints of each table, by its ID. */
  static Map<Integer, TableConstraints> readConstraints(Connection connection, Catalog catalog)
      throws SQLException {
    Map<Integer, TableConstraints> tables = new HashMap<>();
    for (Table table : catalog.getTables()) {
      tables.put(table.id(), readTable(connection, table));
    }
    Sql.forEachRow(
        connection,
        FOREIGN_KEYS,
        row -> {
          ForeignKey key = readForeignKey(row);
          TableConstraints child = tables.get(key.childTableId());
          TableConstraints parent = tables.get(row.getInt(3));
          if (child != null) {
            child.foreignKeys().add(key);
          }
          if (parent != null && (child != null || key.hasLocalChild())) {
            parent.incomingKeys().add(key);
          }
        });
    for (RelaxedChecks.Check check : RelaxedChecks.readChecks(connection)) {
      TableConstraints table = tables.get(check.tableId());
      if (table != null && check.isReported()) {
        table.relaxedChecks().add(toRelaxedCheck(check));
      }
    }
    return tables;
  }

  /** The subquery gives the condition's unqualified column names to the row {@code t}. */
  private static RelaxedCheck toRelaxedCheck(RelaxedChecks.Check check) {
    return new RelaxedCheck(
        RelaxedCheck.formatName(check),
        "(t.tableoid IN (SELECT rowship.get_table_tree(%s)) AND (SELECT (%s) IS FALSE FROM (SELECT t.*) checked_row))"
            .formatted(Sql.quoteLiteral(check.memberName()), escapeOperators(check.condition())));
  }

  /** Returns the foreign keys from or to the tables whose IDs {@code isSelected} accepts. */
  static List<ForeignKey> readForeignKeys(Connection connection, IntPredicate isSelected)
      throws SQLException {
    List<ForeignKey> keys = new ArrayList<>();
    Sql.forEachRow(
        connection,
        FOREIGN_KEYS,
        row -> {
          if (isSelected.test(row.getInt(2)) || isSelected.test(row.getInt(3))) {
            keys.add(readForeignKey(row));
          }
        });
    return keys;
  }

  /** Omits the foreign keys and the relaxed checks. */
  static TableConstraints readTable(Connection connection, Table table) throws SQLException {
    Map<String, String> collations = new HashMap<>();
    List<String> generatedColumns = new ArrayList<>();
    Sql.forEachRow(
        connection,
        COLUMNS,
        row -> {
          collations.put(row.getString(1), row.getString(2));
          if (row.getString(3) != null) {
            generatedColumns.add(
                escapeOperators(row.getString(3))
                    + row.getString(2)
                    + " AS "
                    + Sql.quoteIdentifier(row.getString(1)));
          }
        },
        table.name());
    return new TableConstraints(
        table.schemaVersion(),
        Sql.query(connection, INDEXES, ConstraintReader::readIndex, table.name()),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        collations,
        generatedColumns);
  }

  private static Index readIndex(ResultSet row) throws SQLException {
    String[] expressions = readStrings(row, 1);
    String[] operators = readStrings(row, 2);
    List<Term> terms = new ArrayList<>();
    for (int index = 0; index < expressions.length; index++) {
      terms.add(new Term(escapeOperators(expressions[index]), escapeOperators(operators[index])));
    }
    return new Index(
        terms,
        escapeOperators(row.getString(3)),
        row.getBoolean(4),
        row.getBoolean(5),
        row.getBoolean(6));
  }

  private static ForeignKey readForeignKey(ResultSet row) throws SQLException {
    List<Reference> references = new ArrayList<>();
    for (int index = 0; index < readStrings(row, 6).length; index++) {
      references.add(
          new Reference(
              Sql.quoteIdentifier(readStrings(row, 6)[index]),
              Sql.quoteIdentifier(readStrings(row, 7)[index]),
              readStrings(row, 8)[index],
              readStrings(row, 9)[index],
              readStrings(row, 10)[index],
              readStrings(row, 11)[index],
              readStrings(row, 12)[index]));
    }
    return new ForeignKey(
        row.getString(1),
        row.getInt(2),
        row.getString("child_name"),
        row.getString(4),
        row.getString(5),
        row.getBoolean("is_lockable"),
        row.getBoolean("has_period"),
        references);
  }

  private static String[] readStrings(ResultSet row, int column) throws SQLException {
    return (String[]) row.getArray(column).getArray();
  }

  /** Outside quotes, JDBC reads a single question mark as a parameter. */
  private static String escapeOperators(String sql) {
    return QUOTED_TEXT_OR_QUESTION_MARK
        .matcher(sql)
        .replaceAll(
            match -> match.group().equals("?") ? "??" : Matcher.quoteReplacement(match.group()));
  }
}
