package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowImage;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.database.SqlTokens;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersionStep;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableReader;
import org.rowship.storage.catalog.TextFormGuard;

/**
 * The value that earlier rows have in an added column. The head office determines it, and every
 * office uses that value.
 */
final class AddedColumns {
  private static final Pattern RELATIVE_DEFAULT =
      Pattern.compile("(?i)\\bDEFAULT\\b[^;,']*'(now|today|tomorrow|yesterday)'");
  private static final Pattern RELATIVE_TIME =
      Pattern.compile("(?i)\\b(now|today|tomorrow|yesterday)\\b");

  /** Separates the elements of an array, a range or a composite value. */
  private static final Pattern ELEMENT_DELIMITER = Pattern.compile("[\\[\\]{}(),\"\\\\]");

  private static final String DATA_EXCEPTION = "22.*";

  /** A date or a time of day, as PostgreSQL prints it in any {@code DateStyle}. */
  private static final Pattern PRINTED_TIME = Pattern.compile("\\d\\d([-/.:])\\d\\d\\1\\d\\d");

  /** A printed constant whose type interprets no date. */
  private static final Pattern TEXT_CONSTANT =
      Pattern.compile("(?:'[^']*+')++::(?:jsonb?|text|bpchar|character varying)(?:\\[])?");

  /** Compares the value that each partition supplies for rows which precede the column. */
  private static final String HAS_OTHER_MISSING_VALUE =
      """
      SELECT EXISTS (
        SELECT FROM rowship.get_table_tree(?::regclass) member JOIN pg_class c ON c.oid = member AND relkind = 'r'
          JOIN pg_attribute a ON a.attrelid = member JOIN pg_attribute p USING (attname)
        WHERE p.attrelid = 'pg_temp.probe'::regclass AND p.attnum = 1 AND a.attmissingval::text IS DISTINCT FROM p.attmissingval::text)
      """;

  private AddedColumns() {}

  /** Returns the value, or refuses a default that another office could evaluate differently. */
  static byte @Nullable [] evaluateDefault(
      Connection connection,
      TableDefinition before,
      TableDefinition after,
      Column column,
      String script)
      throws SQLException {
    String tableName = after.table().name();
    IllegalArgumentException refusal =
        StepPlanner.createRefusal(
            before,
            "the default of the new column "
                + column.name()
                + " must be a constant, so that all offices compute the same value; ALTER COLUMN SET DEFAULT can follow in a second statement");
    TableDefinition.Attribute attribute = after.getColumn(column.name());
    String expression =
        Sql.queryString(
            connection,
            "SELECT coalesce(first_default, 'NULL') FROM rowship.migration_column WHERE relation = ?::regclass AND column_number = ?",
            tableName,
            attribute.number());
    if (expression.equals("NULL")
        ? attribute.isNotNull()
        : hasRelativeTime(connection, column, expression, script)) {
      throw refusal;
    }
    String definition = column.getQuotedName() + " " + column.declaredType();
    try {
      // PostgreSQL accepts only an immutable expression for a generated column.
      ApplicationSettings.executeScript(
          connection,
          "CREATE TEMP TABLE probe (%s GENERATED ALWAYS AS (%s) STORED); INSERT INTO pg_temp.probe DEFAULT VALUES"
              .formatted(definition, expression));
    } catch (SQLException e) {
      if (SqlStates.hasState(e, SqlStates.INVALID_OBJECT_DEFINITION)) {
        throw refusal;
      }
      throw e;
    }
    byte[] value = readValue(readFirstImage(connection, column, "pg_temp.probe").get(0));
    ApplicationSettings.executeScript(
        connection,
        "DROP TABLE pg_temp.probe; CREATE TEMP TABLE probe (); ALTER TABLE pg_temp.probe ADD %s DEFAULT %s"
            .formatted(definition, expression));
    // The table can be empty here only. A rewrite removes the missing values.
    if (hasOtherValue(connection, column, tableName, value)
        || (before.fileNodes().equals(after.fileNodes())
            && Sql.queryBoolean(connection, HAS_OTHER_MISSING_VALUE, tableName))) {
      throw refusal;
    }
    Sql.execute(connection, "DROP TABLE pg_temp.probe");
    return value;
  }

  /** Writes the values of {@code step} into the stored rows, if the script gave those others. */
  static void correctValues(Connection connection, SchemaVersionStep step) throws SQLException {
    for (int index = 0; index < step.sources().size(); index++) {
      SchemaVersionStep.Source source = step.sources().get(index);
      if (source.index() >= 0) {
        continue;
      }
      Table table = TableReader.readTable(connection, step.tableId());
      Column column = table.schemaVersion().valueColumns().get(index);
      if (hasOtherValue(connection, column, table.name(), source.constant())
          || hasInexactValue(connection, column, table.name())) {
        BinaryArray value = new BinaryArray(column.wireType(), 1);
        value.addBytes(source.constant());
        String update =
            "UPDATE %s SET %s = (SELECT %s FROM unnest(?) v)"
                .formatted(table.name(), column.getQuotedName(), column.fromWire("v"));
        TableCopy.runWithoutTriggers(
            connection,
            table.id(),
            () ->
                ApplicationSettings.runUpdate(
                    connection, unused -> Sql.update(connection, update, value)));
      }
    }
  }

  /** PostgreSQL replaces a literal such as {@code 'now'} with a constant when it parses it. */
  private static boolean hasRelativeTime(
      Connection connection, Column column, String expression, String script) throws SQLException {
    return (column.baseType().matches("date|time.*") && RELATIVE_DEFAULT.matcher(script).find())
        || (PRINTED_TIME.matcher(expression).find()
            && !TEXT_CONSTANT.matcher(expression).matches()
            && hasRelativeLiteral(connection, script));
  }

  /** Searches the statements that can set a default, also the elements of their literals. */
  private static boolean hasRelativeLiteral(Connection connection, String script)
      throws SQLException {
    List<String> elements =
        SqlTokens.splitScript(script).stream()
            .map(statement -> new SqlTokens(removeChecks(statement)))
            .filter(statement -> statement.listValues().contains("default"))
            .flatMap(statement -> statement.listLiterals().stream())
            .flatMap(ELEMENT_DELIMITER::splitAsStream)
            .filter(RELATIVE_TIME.asPredicate())
            .toList();
    for (String element : elements) {
      if (isTimestamp(connection, element)) {
        return true;
      }
    }
    return false;
  }

  /** Omits the expressions of CHECK constraints, whose literals are part of no default. */
  private static String removeChecks(String statement) {
    SqlTokens tokens = new SqlTokens(statement);
    StringBuilder remainder = new StringBuilder(statement);
    for (int index = tokens.size() - 1; index >= 0; index--) {
      if (tokens.matches(index, "check", "(")) {
        remainder.delete(
            tokens.getOffset(index + 2), tokens.getOffset(tokens.skipParentheses(index + 1) - 1));
      }
    }
    return remainder.toString();
  }

  private static boolean isTimestamp(Connection connection, String text) throws SQLException {
    Savepoint start = connection.setSavepoint();
    try {
      Sql.call(connection, "SELECT ?::text::timestamptz", text);
      connection.releaseSavepoint(start);
      return true;
    } catch (SQLException e) {
      if (!SqlStates.hasState(e, DATA_EXCEPTION)) {
        throw e;
      }
      connection.rollback(start);
      connection.releaseSavepoint(start);
      return false;
    }
  }

  private static boolean hasOtherValue(
      Connection connection, Column column, String tableName, byte @Nullable [] value)
      throws SQLException {
    return readFirstImage(connection, column, tableName).stream()
        .anyMatch(image -> !Arrays.equals(readValue(image), value));
  }

  /** Images are text forms, so they do not show this difference. */
  private static boolean hasInexactValue(Connection connection, Column column, String tableName)
      throws SQLException {
    String condition = TextFormGuard.getInexactConditions(connection, tableName).get(column.name());
    return condition != null
        && Sql.queryBoolean(
            connection,
            "SELECT (SELECT %s FROM %s t LIMIT 1) IS TRUE".formatted(condition, tableName));
  }

  private static byte @Nullable [] readValue(byte[] image) {
    return SchemaVersionStep.readValue(image, RowImage.FIRST_COLUMN_OFFSET);
  }

  private static List<byte[]> readFirstImage(Connection connection, Column column, String tableName)
      throws SQLException {
    return Sql.query(
        connection,
        "SELECT record_send(ROW(" + column.toWire("t") + ")) FROM " + tableName + " t LIMIT 1",
        row -> row.getBytes(1));
  }
}
