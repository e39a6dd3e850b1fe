package org.rowship.coordination.enrolment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.coordination.migration.CreatedRelations;
import org.rowship.coordination.migration.SchemaBaseline;
import org.rowship.core.topology.OfficeRow;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.PrivateFiles;
import org.rowship.platform.config.ScopeConfig;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.catalog.SchemaDescription;
import org.rowship.storage.catalog.SequenceModes;
import org.rowship.storage.catalog.TableEntry;
import org.rowship.storage.catalog.WriterStore;

/**
 * What an office needs to start with the network's current schema instead of replaying its
 * migrations.
 *
 * @param history the rows, as a JSON array, of each table that records the migrations
 * @param initialDescription of the tables that {@code init} saw; null if it is not known
 * @param dump null unless it was requested
 * @param retirements the rows of the retired offices; null from formats before 3
 * @param sequenceModes see {@link SequenceModes#exportModes}; null from format 3
 */
public record SchemaTemplate(
    List<TableConfig> initialTables,
    List<TableEntry> tables,
    Map<String, String> history,
    SchemaDescription description,
    @Nullable SchemaDescription initialDescription,
    @Nullable SchemaDump dump,
    @Nullable List<OfficeRow> retirements,
    @Nullable String sequenceModes) {
  private static final String INITIAL_DESCRIPTION_FILE = "initial-schema.json";
  private static final String MIGRATION_TABLE = "rowship.migration";
  private static final List<String> HISTORY_TABLES =
      List.of(MIGRATION_TABLE, "rowship.earlier_shape", "rowship.table_scope");
  private static final String NO_ROWS = "[]";

  public static SchemaTemplate read(OfficeDirectory office, boolean includesDump)
      throws SQLException, IOException {
    try (Connection connection = office.getDatabase().connect()) {
      connection.setAutoCommit(false);
      // The lock excludes migrations.
      Sql.execute(connection, "LOCK TABLE rowship.migration_column IN ACCESS SHARE MODE");
      if (includesDump
          && (!LocalState.hasRows(connection)
              || MigrationProgress.hasDetachedPartition(connection)
              || Sql.queryBoolean(
                  connection,
                  "SELECT EXISTS (TABLE rowship.deferred_constraint) OR EXISTS (TABLE rowship.index_build)"))) {
        throw new IllegalStateException(
            office.getSettings().name()
                + " lacks its first copy or part of a migration; try again later");
      }
      Map<String, String> history = new HashMap<>();
      for (String table : HISTORY_TABLES) {
        String query = "SELECT coalesce(json_agg(t), '%s') FROM %s t".formatted(NO_ROWS, table);
        history.put(table, Sql.queryString(connection, query));
      }
      List<TableEntry> tables = TableEntry.readAll(connection);
      SchemaDescription description =
          SchemaDescription.read(
              connection,
              TableEntry.filterUserTables(tables).stream().map(TableConfig::name).toList());
      return new SchemaTemplate(
          Sql.query(
              connection,
              "SELECT name, token, token_condition, scope, writers::text FROM rowship.initial_table ORDER BY 1",
              row ->
                  new TableConfig(
                      row.getString(1),
                      row.getBoolean(2),
                      row.getString(3),
                      ScopeConfig.of(Sql.getStrings(row, 4)),
                      WriterStore.decodeWriters(row.getString(5)))),
          tables,
          history,
          description,
          NO_ROWS.equals(history.get(MIGRATION_TABLE))
              ? description
              : readInitialDescription(office.getPath()),
          includesDump ? SchemaDump.read(office.getDatabase(), connection) : null,
          OfficeTable.readStampedRows(connection).stream()
              .filter(row -> row.office().retired())
              .toList(),
          SequenceModes.exportModes(connection));
    }
  }

  public static void writeInitialDescription(Path directory, SchemaDescription description)
      throws IOException {
    PrivateFiles.writeBytes(directory.resolve(INITIAL_DESCRIPTION_FILE), Json.encode(description));
  }

  public List<TableConfig> listUserTables() {
    return TableEntry.filterUserTables(tables);
  }

  /** Returns nothing unless the objects that the migrations create show the database's version. */
  public Optional<SchemaBaseline> inferBaseline(Connection connection) throws SQLException {
    return CreatedRelations.inferBaseline(
        connection, history.getOrDefault(MIGRATION_TABLE, NO_ROWS));
  }

  /** Records the migrations as if this office had run them. */
  public void insertHistory(Connection connection) throws SQLException {
    for (String table : HISTORY_TABLES) {
      Sql.update(
          connection,
          "INSERT INTO %1$s SELECT * FROM json_populate_recordset(NULL::%1$s, ?::json) ON CONFLICT DO NOTHING"
              .formatted(table),
          history.getOrDefault(table, NO_ROWS));
    }
  }

  private static @Nullable SchemaDescription readInitialDescription(Path directory)
      throws IOException {
    Path file = directory.resolve(INITIAL_DESCRIPTION_FILE);
    return Files.exists(file)
        ? Json.decode(Files.readAllBytes(file), SchemaDescription.class)
        : null;
  }
}
