package org.rowship.storage.catalog;

import com.google.common.collect.Streams;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;

/**
 * The part of a {@link ScopeConversion} that adds the scope columns to a child table, and fills
 * them from the row that {@code key} references.
 *
 * @param scope the names of the child table's new columns
 */
record ScopeCopy(
    ForeignKeyColumns key,
    List<String> scope,
    List<String> parentScope,
    boolean isParentReplicated) {
  private static final String SCRIPT =
      """
      ALTER TABLE %1$s %2$s;
      %3$s
      CREATE FUNCTION %4$s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS %5$s;
      ALTER FUNCTION %4$s() OWNER TO %8$s;
      REVOKE ALL ON FUNCTION %4$s() FROM PUBLIC;
      CREATE TRIGGER "~copy_scope_insert" BEFORE INSERT ON %1$s FOR EACH ROW EXECUTE FUNCTION %4$s();
      CREATE TRIGGER "~copy_scope_update" BEFORE UPDATE ON %1$s FOR EACH ROW
        WHEN ((%6$s) IS DISTINCT FROM (%7$s)) EXECUTE FUNCTION %4$s();""";

  /**
   * It takes the names from the foreign key, because the application's migrations do not know this
   * function, and may rename either table or a column; journal/subset-conversion.md has the cost.
   * Like that key's check, it runs as the owner, and its lock waits for a change of the referenced
   * row's scope.
   */
  private static final String FUNCTION_BODY =
      """

      DECLARE
        lookup text;
        row_count bigint;
      BEGIN
        SELECT format('SELECT %%s FROM %%s p WHERE %%s FOR KEY SHARE',
          string_agg(format('p.%%I', p.attname), ', ' ORDER BY number) FILTER (WHERE number > %1$s), min(confrelid::regclass::text),
          string_agg(format('p.%%I OPERATOR(%%s.%%s) ($1).%%I', p.attname, oprnamespace::regnamespace, oprname, c.attname), ' AND ') FILTER (WHERE number <= %1$s))
        INTO lookup FROM pg_constraint k, generate_subscripts(conkey, 1) number, pg_attribute c, pg_attribute p, pg_operator o
        WHERE conrelid = coalesce(pg_partition_root(TG_RELID), TG_RELID) AND conname = %2$s AND o.oid = conpfeqop[number]
          AND (c.attrelid, c.attnum, p.attrelid, p.attnum) = (conrelid, conkey[number], confrelid, confkey[number]);
        EXECUTE lookup INTO %3$s USING NEW;
        GET DIAGNOSTICS row_count = ROW_COUNT;
        IF row_count = 0 THEN
          RAISE foreign_key_violation USING CONSTRAINT = %2$s, HINT = 'Insert the referenced row first.',
            MESSAGE = format('insert or update on table "%%s" violates foreign key constraint "%%s"', TG_TABLE_NAME, %2$s);
        END IF;
        RETURN NEW;
      END
      """;

  /** The copy must not change a modification time or write an audit row. */
  private static final String TRIGGER_SWITCHES =
      """
      SELECT string_agg(format(E'ALTER TABLE %s DISABLE TRIGGER %I;\\n', tgrelid::regclass, tgname), '' ORDER BY tgname),
        string_agg(format(E'\\nALTER TABLE %s ENABLE%s TRIGGER %I;', tgrelid::regclass, CASE tgenabled WHEN 'A' THEN ' ALWAYS' END, tgname), '' ORDER BY tgname)
      FROM pg_trigger WHERE tgrelid IN (SELECT rowship.get_table_tree(?::regclass)) AND tgparentid = 0 AND NOT tgisinternal AND tgenabled IN ('O', 'A')
      HAVING count(*) > 0
      """;

  private record TriggerSwitches(String disable, String enable) {}

  /** {@code types} has the type of each scope column. */
  String createScript(Connection connection, List<String> types) throws SQLException {
    String functionName =
        Sql.queryString(
            connection,
            "SELECT format('%s.%I', relnamespace::regnamespace, 'copy_scope_' || relname) FROM pg_class WHERE oid = ?::regclass",
            key.child());
    String body =
        FUNCTION_BODY.formatted(
            key.childColumns().size(),
            Sql.quoteLiteral(ScopeChecks.parseName(key.name())),
            joinColumns("NEW.", scope));
    return SCRIPT.formatted(
        key.child(),
        Streams.zip(
                scope.stream(),
                types.stream(),
                (name, type) -> "ADD " + Sql.quoteIdentifier(name) + " " + type)
            .collect(Collectors.joining(", ")),
        isParentReplicated
            ? "-- The table must be empty at every office, because a migration cannot read replicated rows."
            : createUpdate(connection),
        functionName,
        quoteBody(body),
        joinColumns("OLD.", key.childColumns()),
        joinColumns("NEW.", key.childColumns()),
        Sql.queryString(
            connection,
            "SELECT relowner::regrole::text FROM pg_class WHERE oid = ?::regclass",
            key.child()));
  }

  private String createUpdate(Connection connection) throws SQLException {
    TriggerSwitches switches =
        Sql.queryFirst(
                connection,
                TRIGGER_SWITCHES,
                row -> new TriggerSwitches(row.getString(1), row.getString(2)),
                key.child())
            .orElse(new TriggerSwitches("", ""));
    return "%sUPDATE %s c SET (%s) = ROW(%s) FROM %s p WHERE (%s) = (%s);%s"
        .formatted(
            switches.disable(),
            key.child(),
            joinColumns("", scope),
            joinColumns("p.", parentScope),
            key.parent(),
            joinColumns("p.", key.parentColumns()),
            joinColumns("c.", key.childColumns()),
            switches.enable());
  }

  /** A name in {@code body} can contain any tag. */
  private static String quoteBody(String body) {
    return body.contains("$$") ? Sql.quoteLiteral(body) : "$$" + body + "$$";
  }

  static String joinColumns(String prefix, List<String> names) {
    return names.stream()
        .map(name -> prefix + Sql.quoteIdentifier(name))
        .collect(Collectors.joining(", "));
  }
}
