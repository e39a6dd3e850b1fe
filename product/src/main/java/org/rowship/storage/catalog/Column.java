package org.rowship.storage.catalog;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;

/**
 * A replicated column, and the SQL that converts its values to and from their wire type.
 *
 * @param declaredType the type with its modifier, such as {@code numeric(10,2)}
 * @param castType the type without its modifier, so that a cast never truncates
 * @param baseType the name in {@code pg_type} below any domains; {@code enum} for an enum and
 *     {@code other} for any other type outside {@code pg_catalog}
 */
public record Column(
    String name, String declaredType, String castType, String baseType, WireType wireType) {
  /** PostgreSQL rarely compresses a shorter value, or stores it out of line. */
  private static final int MAX_REWRITTEN_BYTES = 256;

  private static final Set<String> STRING_TYPES = Set.of("text", "varchar");
  private static final Set<String> MAY_HOLD_JSON = Set.of("json", "_json", "enum", "other");
  private static final Set<String> MAY_HOLD_TIMESTAMPTZ =
      Set.of(
          "_timestamptz", "tstzrange", "_tstzrange", "tstzmultirange", "_tstzmultirange", "other");
  private static final Set<String> FIXED_FORMAT_TYPES =
      Set.of("text", "varchar", "bpchar", "enum", "json", "jsonb", "inet");
  private static final Set<String> DOCUMENT_TYPES = Set.of("text", "varchar", "json", "jsonb");
  private static final String NESTED_XML_BRANCH =
      "WHEN rowship.has_nested_xml(CASE WHEN false THEN %1$s END) THEN rowship.format_nested_xml(%1$s, false) ";

  /** Joins SQL for each column. {@code format} takes its quoted name and its index. */
  public static String joinColumns(List<Column> columns, String format, String separator) {
    return IntStream.range(0, columns.size())
        .mapToObj(index -> format.formatted(columns.get(index).getQuotedName(), index))
        .collect(Collectors.joining(separator));
  }

  public String getQuotedName() {
    return Sql.quoteIdentifier(name);
  }

  /** Returns whether the session's settings can affect {@link #toWire}. */
  public boolean dependsOnSettings() {
    return wireType == WireType.TEXT && !FIXED_FORMAT_TYPES.contains(baseType);
  }

  /** Returns whether {@code to_jsonb} keeps the value in a form that reads back as a literal. */
  public boolean isExactInJson() {
    return wireType == WireType.TEXT
        ? STRING_TYPES.contains(baseType)
        : wireType != WireType.FLOAT4 && wireType != WireType.FLOAT8;
  }

  /** Returns whether the type is known to be neither an array nor a composite type. */
  public boolean isScalar() {
    return wireType != WireType.TEXT || FIXED_FORMAT_TYPES.contains(baseType);
  }

  /** Returns whether the type below any domains is {@code text} or {@code varchar}. */
  public boolean isString() {
    return STRING_TYPES.contains(baseType);
  }

  /** Returns the type of {@link #toWire}. */
  public WireType getImageType() {
    return wireType == WireType.TEXT ? WireType.BYTEA : wireType;
  }

  /** Returns this column of {@code row} in a type whose binary format is the wire format. */
  public String toWire(String row) {

    String value = row + "." + getQuotedName();
    if (wireType != WireType.TEXT) {
      return value + "::" + wireType.getSqlName();
    }
    // The binary format of text follows the client's encoding, and that of bytea does not.
    return "convert_to(" + toText(value) + ", 'UTF8')";
  }

  /** Returns the text form of {@code value}, without running any cast that a user has defined. */
  public String toText(String value) {

    if (MAY_HOLD_TIMESTAMPTZ.contains(baseType)) {
      // The agent's session has the database's time zone if a constraint may depend on it.
      return "CASE WHEN num_nulls(%1$s) = 1 THEN NULL %2$sWHEN current_setting('TimeZone') = 'UTC' THEN concat(%1$s) ELSE rowship.format_in_utc(%1$s) END"
          .formatted(value, baseType.equals("other") ? NESTED_XML_BRANCH.formatted(value) : "");
    }
    // The output function of xml rewrites the XML declaration, and its cast does not.
    if (baseType.equals("_xml")) {
      return value + "::text[]::text";
    }
    return STRING_TYPES.contains(baseType) || baseType.equals("xml")
        ? value + "::text"
        : "CASE WHEN num_nulls(" + value + ") = 0 THEN concat(" + value + ") END";
  }

  /** Returns {@code value} in a type on which {@code to_jsonb} cannot fail. */
  public String toJsonInput(String value) {
    return MAY_HOLD_JSON.contains(baseType) ? "rowship.convert_to_jsonb(" + value + ")" : value;
  }

  /** Like {@link #toJsonInput} for a wire value, which this office's type may also reject. */
  public String wireToJsonInput(String value) {
    if (wireType != WireType.TEXT || STRING_TYPES.contains(baseType) || baseType.equals("enum")) {
      return value;
    }
    // A value of a type such as regconfig can name a dropped object.
    return baseType.equals("other") || baseType.matches("_?reg.*")
        ? "rowship.convert_text_to_jsonb(%s, %s)".formatted(value, Sql.quoteLiteral(castType))
        : toJsonInput(value + "::pg_catalog." + Sql.quoteIdentifier(baseType));
  }

  /**
   * Like {@link #fromWire} for a key that is only looked up. It evaluates no domain's constraint,
   * which could need the application's settings.
   */
  public String keyFromWire(String value) {
    return baseType.equals("enum") || baseType.equals("other")
        ? fromWire(value)
        : value + "::pg_catalog." + Sql.quoteIdentifier(baseType);
  }

  /**
   * Like {@link #fromWire}, but keeps this column of {@code row} if it has the same long value.
   * PostgreSQL would otherwise compress and store that value again, and update each index.
   */
  public String fromWireUnlessStored(String value, String row) {
    boolean isBinary = wireType == WireType.BYTEA;
    if (!isBinary && !DOCUMENT_TYPES.contains(baseType)) {
      return fromWire(value);
    }
    String stored = row + "." + getQuotedName();
    return "CASE WHEN octet_length(%1$s) > %2$s AND %3$s = %1$s THEN %4$s ELSE %5$s END"
        .formatted(
            value,
            MAX_REWRITTEN_BYTES,
            isBinary ? stored + "::bytea" : toText(stored) + " COLLATE \"C\"",
            stored,
            fromWire(value));
  }

  /** Reads a wire value like {@code rowship.get_literal_sql}, without a user's cast from text. */
  public String fromWire(String value) {
    return baseType.equals("enum") || baseType.equals("other")
        ? "CASE WHEN rowship.has_text_cast(%3$s) THEN rowship.parse_literal(%1$s, CASE WHEN false THEN NULL::%2$s END)::%2$s ELSE %1$s::%2$s END"
            .formatted(value, castType, Sql.quoteLiteral(castType))
        : value + "::" + castType;
  }
}
