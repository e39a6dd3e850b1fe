package org.rowship.storage.catalog;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rowship.platform.database.Sql;

/**
 * What must be equal at all offices for equal changes to give equal tables: columns, partitions,
 * types, constraints, and the functions, collations and locale that those use. Its JSON form is
 * sent between offices.
 *
 * @param objects by an identity that is the same at each office
 */
public record SchemaDescription(Map<String, SchemaObject> objects) {
  private static final int MAX_PRINTED_LENGTH = 300;

  /** A restored dump has these casts on an array's elements instead of the array. */
  private static final Pattern TEXT_CAST = Pattern.compile("::text\\b(\\[])?");

  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  /** Only PostgreSQL 16 or 17 and later quote these names. */
  static final String NEW_KEYWORDS =
      "json(_(array|arrayagg|exists|object|objectagg|query|scalar|serialize|table|value))?|merge_action|system_user";

  private static final Pattern QUOTED_NEW_KEYWORD = Pattern.compile("\"(" + NEW_KEYWORDS + ")\"");

  /**
   * Also normalizes a description that release 0.2.0 exported. The name of a table or type must be
   * printed equally, because IDs are derived from it.
   */
  public SchemaDescription {
    Map<String, SchemaObject> unquotedObjects = new TreeMap<>();
    objects.forEach(
        (identity, object) ->
            unquotedObjects.put(
                identity.matches("(table|type) .*") ? identity : unquoteNewKeywords(identity),
                new SchemaObject(object.label(), unquoteNewKeywords(object.definition()))));
    objects = unquotedObjects;
  }

  /** {@code label} names the object in messages, and is not compared. */
  public record SchemaObject(String label, String definition) {}

  /**
   * Describes those of the qualified {@code tableNames} that exist. It writes nothing, and Rowship
   * need not be installed. {@code connection} must have the settings of {@code Database.connect}.
   */
  public static SchemaDescription read(Connection connection, Collection<String> tableNames)
      throws SQLException {
    Map<String, SchemaObject> objects = new TreeMap<>();
    Sql.forEachRow(
        connection,
        Sql.readScript("schema_description.sql"),
        row ->
            objects.put(
                normalizeSql(row.getString(1)),
                new SchemaObject(row.getString(2), normalizeSql(row.getString(3)))),
        tableNames.toArray(String[]::new),
        StampColumns.NAMES.toArray(String[]::new));
    return new SchemaDescription(objects);
  }

  /** Returns one sentence for each object that differs. The names say whose schema each is. */
  public List<String> findDifferences(String name, SchemaDescription other, String otherName) {
    List<String> differences = new ArrayList<>();
    Map<String, SchemaObject> allObjects = new TreeMap<>(objects);
    allObjects.putAll(other.objects);
    allObjects.forEach(
        (identity, object) -> {
          String definition = getDefinition(identity);
          String otherDefinition = other.getDefinition(identity);
          if (!definition.equals(otherDefinition)) {
            differences.add(
                "%s is %s at %s, but %s at %s"
                        .formatted(
                            object.label(),
                            Ascii.truncate(definition, MAX_PRINTED_LENGTH, "..."),
                            name,
                            Ascii.truncate(otherDefinition, MAX_PRINTED_LENGTH, "..."),
                            otherName)
                    + describeRemedy(
                        identity, object, objects.containsKey(identity) ? otherName : name));
          }
        });
    return differences;
  }

  /**
   * A foreign key's identity is its table and its definition, so it can differ only by being
   * missing at {@code officeName}. Returns an empty string for other objects.
   */
  private static String describeRemedy(String identity, SchemaObject object, String officeName) {
    String clause = object.definition();
    if (!clause.startsWith("FOREIGN KEY ") || !identity.endsWith(" " + clause)) {
      return "";
    }
    String tableName = identity.substring(0, identity.length() - clause.length() - 1);
    Matcher label =
        Pattern.compile("constraint (.+) of " + Pattern.quote(tableName)).matcher(object.label());
    return label.matches()
        ? "; "
            + new ForeignKeyDefinition(tableName, label.group(1), clause).describeRemedy(officeName)
        : "";
  }

  private String getDefinition(String identity) {
    return Maps.transformValues(objects, SchemaObject::definition)
        .getOrDefault(identity, "missing");
  }

  private static String unquoteNewKeywords(String sql) {
    return QUOTED_NEW_KEYWORD.matcher(sql).replaceAll("$1");
  }

  private static String normalizeSql(String sql) {
    return WHITESPACE.matcher(TEXT_CAST.matcher(sql).replaceAll("")).replaceAll(" ").strip();
  }
}
