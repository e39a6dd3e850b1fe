package org.rowship.app.setup;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.adoption.RowStaging;
import org.rowship.coordination.enrolment.SchemaDump;
import org.rowship.coordination.enrolment.SchemaTemplate;
import org.rowship.coordination.migration.SchemaBaseline;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.replication.snapshot.FirstCopyGuard;
import org.rowship.storage.catalog.CascadeTriggers;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.IncompatibilityFinder;
import org.rowship.storage.catalog.InternalTables;
import org.rowship.storage.catalog.SchemaDescription;
import org.rowship.storage.catalog.SequenceModes;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableEntry;
import org.rowship.storage.catalog.TableInstaller;

/**
 * Sets up a new or rebuilt office, whose agent then gets the rows from a neighbor.
 *
 * @param existingTables empty if the template's dump creates the tables
 * @param template null if the tables are as {@code init} saw them, and the migrations are replayed
 * @param sequenceModes those of the head office, or null if it has sent none
 * @param adoptsRows whether existing rows are set aside for adoption instead of refused
 */
public record JoinTableSetup(
    List<TableConfig> existingTables,
    @Nullable SchemaTemplate template,
    @Nullable String sequenceModes,
    boolean adoptsRows,
    Consumer<String> notices)
    implements Installer.TableSetup {
  /**
   * Decides from which version of the schema the office starts, or names each difference.
   *
   * @param baseline null unless the operator has declared it
   */
  static JoinTableSetup planSetup(
      Connection connection,
      List<TableConfig> initialTables,
      @Nullable SchemaTemplate template,
      @Nullable SchemaBaseline baseline,
      boolean adoptsRows,
      Consumer<String> notices)
      throws SQLException {
    String modes = template == null ? null : template.sequenceModes();
    JoinTableSetup replay = new JoinTableSetup(initialTables, null, modes, adoptsRows, notices);
    if (template == null) {
      if (baseline == SchemaBaseline.CURRENT) {
        throw new IllegalArgumentException(
            "--schema-version current needs --invitation or --schema");
      }
      return replay;
    } else if (template.dump() != null && lacksTables(connection, template)) {
      return new JoinTableSetup(List.of(), template, modes, adoptsRows, notices);
    }
    SchemaDescription initial = template.initialDescription();
    if (baseline == null) {
      baseline = selectBaseline(connection, initialTables, template, adoptsRows);
    } else if (baseline == SchemaBaseline.INITIAL && initial != null) {
      requireSchema(connection, initialTables, initial);
    }
    if (baseline == SchemaBaseline.INITIAL) {
      return replay;
    }
    requireCurrentSchema(connection, template);
    return new JoinTableSetup(template.listUserTables(), template, modes, adoptsRows, notices);
  }

  private static SchemaBaseline selectBaseline(
      Connection connection,
      List<TableConfig> initialTables,
      SchemaTemplate template,
      boolean adoptsRows)
      throws SQLException {
    SchemaDescription initial = template.initialDescription();
    // Without a description, only empty tables are left to the check in each migration.
    if (initial == null
        ? adoptsRows
        : !findDifferences(connection, initialTables, initial).isEmpty()) {
      return SchemaBaseline.CURRENT;
    } else if (!findDifferences(connection, template.listUserTables(), template.description())
        .isEmpty()) {
      return SchemaBaseline.INITIAL;
    }
    Optional<SchemaBaseline> inferred = template.inferBaseline(connection);
    if (inferred.isEmpty() && adoptsRows) {
      throw new IllegalArgumentException(
          "the tables do not show whether this database already has the migrations that 'rowship schema list' names at the head office; pass --schema-version current if it has all of them, or --schema-version initial if it has none");
    }
    return inferred.orElse(SchemaBaseline.INITIAL);
  }

  static boolean lacksTables(Connection connection, SchemaTemplate template) throws SQLException {
    return ExistingTables.findNames(connection, template.initialTables()).isEmpty()
        && ExistingTables.findNames(connection, template.listUserTables()).isEmpty();
  }

  @Override
  public List<TableConfig> listExistingTables() {
    return existingTables;
  }

  @Override
  public void enableTables(Connection connection, ChangeId seed) throws SQLException {
    CascadeTriggers.replaceOutdatedTriggers(connection);
    SequenceModes.importModes(connection, sequenceModes, existingTables);
    IncompatibilityFinder.findJoinObstacles(connection, existingTables).requireNoObstacles();
    if (template == null) {
      ExistingTables.enableTables(connection, existingTables, seed);
    } else {
      enableCurrentTables(connection, template, seed);
    }
    if (adoptsRows) {
      RowStaging.moveAllRows(connection);
    }
    for (Table table : CatalogReader.readCatalog(connection).getTables()) {
      if (Sql.queryBoolean(connection, "SELECT EXISTS (TABLE " + table.name() + ")")) {
        throw new IllegalArgumentException(
            "table " + table.name() + " is not empty; pass --adopt to keep its rows");
      }
    }
    FirstCopyGuard.installPolicies(connection);
  }

  private void enableCurrentTables(Connection connection, SchemaTemplate current, ChangeId seed)
      throws SQLException {
    SchemaDump dump = current.dump();
    if (dump != null && existingTables.isEmpty()) {
      DumpRestorer.restoreSchema(connection, dump, notices);
      CascadeTriggers.replaceOutdatedTriggers(connection);
      requireCurrentSchema(connection, current);
    }
    SequenceModes.assignModes(connection, current.listUserTables());
    for (TableEntry table : current.tables()) {
      TableInstaller.installTable(connection, table, seed);
    }
    InternalTables.enableMissingTables(connection, seed);
    ExistingTables.recordInitialTables(connection, current.initialTables());
    current.insertHistory(connection);
  }

  private static void requireCurrentSchema(Connection connection, SchemaTemplate template)
      throws SQLException {
    requireSchema(connection, template.listUserTables(), template.description());
  }

  private static void requireSchema(
      Connection connection, List<TableConfig> tables, SchemaDescription expected)
      throws SQLException {
    List<String> differences = findDifferences(connection, tables, expected);
    if (!differences.isEmpty()) {
      throw new IllegalArgumentException(
          "the schema differs from the network's; correct it, or name a database that does not exist yet:\n"
              + String.join("\n", differences));
    }
  }

  private static List<String> findDifferences(
      Connection connection, List<TableConfig> tables, SchemaDescription expected)
      throws SQLException {
    return ExistingTables.describeTables(connection, tables)
        .findDifferences("this office", expected, "the head office");
  }
}
