package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.TableWriters;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableInstaller;

/**
 * What an administrator asks for.
 *
 * @param script SQL statements, or empty
 * @param role runs the script; null for the owner of the replicated tables
 * @param removedTables their replication ends at once
 */
public record SchemaChange(
    String description,
    String script,
    @Nullable String role,
    List<TableConfig> addedTables,
    List<String> removedTables,
    @Nullable Drain drain,
    @Nullable WriterChange writerChange,
    @Nullable PartitionExpiry expiry) {
  public static final int MAX_SCRIPT_BYTES = 256 << 10;

  /** Makes {@code tables} read-only until {@link TableDrain} removes them, or undoes that. */
  public record Drain(List<String> tables, boolean isCanceled) {}

  /** Replaces the list of writers of {@code tables}. */
  public record WriterChange(List<String> tables, TableWriters writers) {}

  public static SchemaChange ofWriters(WriterChange change) {
    String description =
        "table set-writers %s: %s".formatted(String.join(" ", change.tables()), change.writers());
    return new SchemaChange(description, "", null, List.of(), List.of(), null, change, null);
  }

  public static SchemaChange ofAddition(List<TableConfig> tables) {
    List<String> names = tables.stream().map(TableConfig::name).toList();
    return new SchemaChange(
        "table add " + String.join(" ", names), "", null, tables, List.of(), null, null, null);
  }

  public static SchemaChange ofRemoval(List<String> names) {
    return new SchemaChange(
        "table remove " + String.join(" ", names), "", null, List.of(), names, null, null, null);
  }

  /**
   * A removal that awaits no drain. Its canceled {@link Drain} without tables has no effect, and an
   * office of format 4 relays it.
   */
  public static SchemaChange ofForcedRemoval(List<String> names) {
    return new SchemaChange(
        ofRemoval(names).description(),
        "",
        null,
        List.of(),
        names,
        new Drain(List.of(), true),
        null,
        null);
  }

  boolean isForcedRemoval() {
    return !removedTables.isEmpty() && drain != null;
  }

  public static SchemaChange ofDrain(Drain drain) {
    String prefix = drain.isCanceled() ? "cancel table remove " : "begin table remove ";
    return new SchemaChange(
        prefix + String.join(" ", drain.tables()),
        "",
        null,
        List.of(),
        List.of(),
        drain,
        null,
        null);
  }

  static SchemaChange ofExpiry(PartitionExpiry expiry) {
    String description = "partition expire " + expiry.partitionName();
    return new SchemaChange(description, "", null, List.of(), List.of(), null, null, expiry);
  }

  /** Drops a byte order mark, and a BEGIN and COMMIT around the script, which is atomic anyway. */
  public static SchemaChange ofScript(String description, String text, @Nullable String role) {
    String script =
        text.replaceFirst("\\A\\uFEFF", "")
            .replaceFirst(
                "(?is)\\A((?:\\s|--[^\\r\\n]*+)*+)(?:BEGIN|START\\s+TRANSACTION)\\s*;(.*)\\bCOMMIT\\s*;?(?:\\s|--[^\\r\\n]*+)*+\\z",
                "$1$2");
    if (script.isBlank()) {
      throw new IllegalArgumentException(description + " has no statements");
    }
    return new SchemaChange(description, script, role, List.of(), List.of(), null, null, null);
  }

  List<Table> findRemovedTables(Connection connection, Catalog catalog) throws SQLException {
    return findTables(connection, catalog, removedTables);
  }

  static List<Table> findTables(Connection connection, Catalog catalog, List<String> names)
      throws SQLException {
    Set<Table> tables = new LinkedHashSet<>();
    for (String configuredName : names) {
      tables.add(catalog.getUserTable(TableInstaller.resolveName(connection, configuredName)));
    }
    return List.copyOf(tables);
  }

  /** Makes every office read the script's dates with the field order of {@code dateStyle}. */
  SchemaChange withDateStyle(String dateStyle) {
    return dateStyle.equals(Database.DATE_STYLE) ? this : withSetting("DateStyle", dateStyle);
  }

  /** Makes every office read the script's times in {@code timeZone} instead of UTC. */
  SchemaChange withTimeZone(String timeZone) {
    return timeZone.matches("(Etc/)?(UTC|GMT)") ? this : withSetting("TimeZone", timeZone);
  }

  /** Returns whether {@code statement} has the form that {@link #withSetting} puts first. */
  static boolean isSettingPrefix(String statement) {
    return statement.matches("\n?SET LOCAL (DateStyle|TimeZone) = '[^']*';");
  }

  private SchemaChange withSetting(String name, String value) {
    if (script.isEmpty()) {
      return this;
    }
    String prefix = "SET LOCAL " + name + " = " + Sql.quoteLiteral(value) + ";\n";
    return withScript(prefix + script);
  }

  SchemaChange withScript(String newScript) {
    return new SchemaChange(
        description, newScript, role, addedTables, removedTables, drain, writerChange, expiry);
  }
}
