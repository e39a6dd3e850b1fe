package org.rowship.coordination.migration;

import com.google.common.base.Throwables;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.constraint.DuplicateAdmission;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.RelaxedChecks;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableReader;

/**
 * Holds a table's rows in a temporary table, so that a script can add constraints which they
 * violate. It lives inside one {@link MigrationTransaction}, so no reader sees the table empty.
 */
final class TableCopy {
  /** A user-defined type is stored as text, because the script may alter it. */
  private static final String COPIED_COLUMNS =
      """
      SELECT string_agg(format('%s AS c%s', CASE WHEN base_oid < 16384 THEN format('t.%I::%s', attname, format_type(base_oid, -1))
        ELSE rowship.get_text_sql(format('t.%I', attname), format_type(base_oid, -1)) END, attnum), ', ')
      FROM pg_attribute, rowship.get_base_type(atttypid, -1) WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped
      """;

  private static final String INSERT =
      """
      SELECT format('(%s) OVERRIDING SYSTEM VALUE SELECT %s FROM ', string_agg(quote_ident(a.attname), ', '),
        string_agg(CASE WHEN c.atttypid = 'text'::regtype THEN rowship.get_literal_sql(c.attname, format_type(a.atttypid, a.atttypmod))
          ELSE format('(%s)::%s', coalesce(c.attname::text, m.first_default, 'NULL'), format_type(a.atttypid, a.atttypmod)) END, ', '))
      FROM rowship.replicated_table t JOIN pg_attribute a ON a.attrelid = t.relation
        LEFT JOIN pg_attribute c ON c.attrelid = ?::regclass AND c.attname = 'c' || a.attnum
        LEFT JOIN rowship.migration_column m ON m.relation = a.attrelid AND m.column_number = a.attnum
      WHERE t.table_id = ? AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = ''
      """;

  private static final String REPLICA_TRIGGERS =
      """
      SELECT coalesce(string_agg(format('ALTER TABLE ONLY %s DISABLE TRIGGER %I;', member, tgname), ''), ''),
        coalesce(string_agg(format('ALTER TABLE ONLY %s ENABLE %s TRIGGER %I;', member, CASE tgenabled WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END, tgname), ''), '')
      FROM rowship.replicated_table, rowship.get_table_tree(relation) member JOIN pg_trigger ON tgrelid = member
      WHERE table_id = ? AND tgenabled IN ('A', 'R')
      """;

  /** Each guess repeats the script. */
  private static final int MAX_GUESS_COUNT = 8;

  private final Connection connection;
  private final int tableId;
  private final String name;
  private final String selectClause;
  private final List<String> constraintIds;
  private List<RowKey> evictedKeys = List.of();

  /** Runs while {@code copies} hold the rows. */
  @FunctionalInterface
  interface Attempt {
    void run(List<TableCopy> copies) throws SQLException;
  }

  /** A replicated table or one of its partitions. */
  private record Source(int tableId, String relationName) {}

  private TableCopy(Connection connection, Table table) throws SQLException {
    this.connection = connection;
    tableId = table.id();
    name = "pg_temp.copy_" + tableId;
    constraintIds =
        Sql.queryStrings(
            connection, "SELECT id FROM rowship.list_constraints(?::regclass)", table.name());
    selectClause =
        "SELECT %s AS key_image, %s"
            .formatted(
                table.schemaVersion().getKeyImage("t"),
                Sql.queryString(connection, COPIED_COLUMNS, table.name()));
    Sql.execute(
        connection,
        "LOCK TABLE %1$s; CREATE TEMP TABLE %2$s ON COMMIT DROP AS %3$s FROM %1$s t WITH NO DATA"
            .formatted(table.name(), name, selectClause));
  }

  /**
   * Creates the deferred constraints and runs {@code attempt}. Each table whose rows make that fail
   * loses those rows for the next attempt, or else all. It starts with {@link #takeViolatingRows}
   * for {@code script}.
   *
   * @param suspectIds the tables to empty after a violation that names none, as a division by zero
   */
  static List<TableCopy> runOnEmptiedTables(
      Connection connection,
      Catalog catalog,
      String script,
      List<Integer> suspectIds,
      Attempt attempt)
      throws SQLException {
    return runOnEmptiedRelations(connection, catalog, script, suspectIds, true, attempt);
  }

  /**
   * Like {@link #runOnEmptiedTables}, but empties only a default partition that has rows for a new
   * partition, and the tables that then fail without those rows.
   */
  static List<TableCopy> runOnEmptiedDefaultPartitions(
      Connection connection, Catalog catalog, String script, Attempt attempt) throws SQLException {
    return runOnEmptiedRelations(connection, catalog, script, List.of(), false, attempt);
  }

  private static List<TableCopy> runOnEmptiedRelations(
      Connection connection,
      Catalog catalog,
      String script,
      List<Integer> suspectIds,
      boolean emptiesAnyTable,
      Attempt attempt)
      throws SQLException {
    Map<Integer, TableCopy> copies = new LinkedHashMap<>();
    takeViolatingRows(connection, catalog, script).forEach(copy -> copies.put(copy.tableId, copy));
    Set<Source> emptiedSources = new HashSet<>();
    List<Source> sources = listSources(catalog, DeferredConstraints.readTableIds(connection));
    int guessCount = 0;
    while (true) {
      for (Source source : sources) {
        getOrCreateCopy(connection, catalog.getTable(source.tableId()), copies)
            .takeRows(source.relationName(), "true");
        emptiedSources.add(source);
      }
      Savepoint start = connection.setSavepoint();
      try {
        DeferredConstraints.createConstraints(connection);
        attempt.run(List.copyOf(copies.values()));
        return List.copyOf(copies.values());
      } catch (SQLException e) {
        connection.rollback(start);
        boolean emptiesPartition = !emptiesAnyTable && isPartitionViolation(e);
        sources = findViolatingSource(connection, e, emptiesPartition);
        if (sources.isEmpty() && ViolatingRows.isViolation(e)) {
          sources = listSources(catalog, suspectIds);
        }
        if (emptiedSources.containsAll(sources)
            || !(emptiesAnyTable || emptiesPartition || !copies.isEmpty())) {
          throw e;
        }
        if (sources.size() == 1
            && !isPartitionViolation(e)
            && guessCount++ < MAX_GUESS_COUNT
            && getOrCreateCopy(connection, catalog.getTable(sources.get(0).tableId()), copies)
                .tryTakeSuspectRows(script, e)) {
          sources = List.of();
        }
      }
    }
  }

  private static List<Source> listSources(Catalog catalog, List<Integer> tableIds)
      throws SQLException {
    List<Source> sources = new ArrayList<>();
    for (int tableId : tableIds) {
      sources.add(new Source(tableId, catalog.getTable(tableId).name()));
    }
    return sources;
  }

  private static TableCopy getOrCreateCopy(
      Connection connection, Table table, Map<Integer, TableCopy> copies) throws SQLException {
    TableCopy copy = copies.get(table.id());
    if (copy == null) {
      copy = new TableCopy(connection, table);
      copies.put(table.id(), copy);
    }
    return copy;
  }

  /**
   * Restores the {@link RelaxedChecks} of the tables that {@code script} names, and takes the rows
   * that violate them. The script then finds the same constraints at each office.
   */
  static List<TableCopy> takeViolatingRows(Connection connection, Catalog catalog, String script)
      throws SQLException {
    Map<Integer, TableCopy> copies = new LinkedHashMap<>();
    List<RelaxedChecks.Check> checks = RelaxedChecks.readChecks(connection);
    List<Integer> tableIds =
        checks.isEmpty() ? List.of() : AlteredTables.predictIds(connection, script);
    for (RelaxedChecks.Check check : checks) {
      if (tableIds.contains(check.tableId())) {
        TableCopy copy = getOrCreateCopy(connection, catalog.getTable(check.tableId()), copies);
        copy.takeSelectedRows(check.selectViolations("tableoid, ctid"), check.operatorSchemas());
        ApplicationSettings.executeScript(connection, check.restoreStatement());
      }
    }
    return List.copyOf(copies.values());
  }

  /** Takes the rows that {@link ViolationQueries} finds, and returns whether there were any. */
  private boolean tryTakeSuspectRows(String script, SQLException failure) throws SQLException {
    boolean hasTakenRows = false;
    for (String query :
        ViolationQueries.guessQueries(connection, readCurrentTable().name(), script, failure)) {
      Savepoint start = connection.setSavepoint();
      try {
        hasTakenRows |= takeSelectedRows(query, "public");
      } catch (SQLException e) {
        if (SqlStates.isLockFailure(e)) {
          throw e;
        }
        connection.rollback(start);
      }
      connection.releaseSavepoint(start);
    }
    return hasTakenRows;
  }

  /**
   * {@code query} selects {@code tableoid} and {@code ctid}. Returns whether it has found a row.
   */
  private boolean takeSelectedRows(String query, String schemas) throws SQLException {
    // The query needs the application's settings, and the copy needs the agent's.
    RelaxedChecks.executeWithSchemas(
        connection, schemas, "CREATE TEMP TABLE violating_row (relation_oid, row_id) AS " + query);
    boolean hasRows = Sql.queryBoolean(connection, "SELECT EXISTS (TABLE pg_temp.violating_row)");
    takeRows(
        readCurrentTable().name(),
        "t.ctid = ANY (ARRAY(SELECT row_id FROM pg_temp.violating_row)) AND (t.tableoid, t.ctid) IN (TABLE pg_temp.violating_row)");
    Sql.execute(connection, "DROP TABLE pg_temp.violating_row");
    return hasRows;
  }

  private void takeRows(String relationName, String condition) throws SQLException {
    String script =
        "INSERT INTO %1$s %2$s FROM %3$s t WHERE %4$s; DELETE FROM %3$s t WHERE %4$s"
            .formatted(name, selectClause, relationName, condition);
    runWithoutTriggers(() -> Sql.execute(connection, script));
  }

  Table readCurrentTable() throws SQLException {
    return TableReader.readTable(connection, tableId);
  }

  /** Returns the temporary table, which has the column key_image. */
  String getName() {
    return name;
  }

  /** Returns the constraints that the table had with its rows. */
  String[] getConstraintIds() {
    return constraintIds.toArray(String[]::new);
  }

  /** Returns the statement that puts the rows back, converted to the table's current columns. */
  String buildInsert() throws SQLException {
    return readInsertBuilder().apply(readCurrentTable().name());
  }

  private UnaryOperator<String> readInsertBuilder() throws SQLException {
    String source = Sql.queryString(connection, INSERT, name, tableId) + name;
    return tableName -> "INSERT INTO " + tableName + " " + source;
  }

  /** Puts the rows back, and relaxes each check that one of them violates. */
  void restoreRows() throws SQLException {
    runWithoutTriggers(
        () ->
            RelaxedChecks.runRelaxing(
                connection, () -> ApplicationSettings.executeScript(connection, buildInsert())));
  }

  /**
   * Like {@link #restoreRows}, and has the violations reported. Rows that collide are evicted if
   * {@code evictsDuplicates}, and are otherwise an error.
   */
  void admitRows(boolean evictsDuplicates) throws SQLException {
    DuplicateAdmission admission = new DuplicateAdmission(connection, readCurrentTable());
    if (!evictsDuplicates) {
      restoreRows();
    } else if (admission.hasDeferrableIndex() || !tryRestoreRows()) {
      UnaryOperator<String> insertBuilder = readInsertBuilder();
      runWithoutTriggers(() -> evictedKeys = admission.insertRows(insertBuilder));
    }
    ShadowConstraints.queueOrphanChecks(connection, id -> id == tableId);
  }

  /** Returns the rows that {@link #admitRows} has evicted, which no trigger has seen. */
  List<RowKey> getEvictedKeys() {
    return evictedKeys;
  }

  /** Returns false if rows collide. */
  private boolean tryRestoreRows() throws SQLException {
    Savepoint start = connection.setSavepoint();
    try {
      restoreRows();
      return true;
    } catch (SQLException e) {
      if (!ShadowConstraints.isCollision(e)) {
        throw e;
      }
      connection.rollback(start);
      return false;
    }
  }

  /** Undoes {@link #restoreRows}. */
  void deleteRestoredRows() throws SQLException {
    Table table = readCurrentTable();
    String delete =
        "DELETE FROM %s t WHERE %s IN (SELECT key_image FROM %s)"
            .formatted(table.name(), table.schemaVersion().getKeyImage("t"), name);
    runWithoutTriggers(() -> Sql.execute(connection, delete));
  }

  static boolean namesReplicatedTable(Connection connection, SQLException failure)
      throws SQLException {
    return !findViolatingSource(connection, failure, false).isEmpty();
  }

  void runWithoutTriggers(Sql.Action action) throws SQLException {
    runWithoutTriggers(connection, tableId, action);
  }

  static void runWithoutTriggers(Connection connection, int tableId, Sql.Action action)
      throws SQLException {
    List<String> scripts =
        Sql.queryOne(
            connection,
            REPLICA_TRIGGERS,
            row -> List.of(row.getString(1), row.getString(2)),
            tableId);
    Sql.execute(connection, "SET LOCAL session_replication_role = replica;" + scripts.get(0));
    action.run();
    Sql.execute(connection, scripts.get(1) + "SET LOCAL session_replication_role = origin");
  }

  /** A partition's bound is checked like a constraint that has no name. */
  private static boolean isPartitionViolation(SQLException failure) {
    ServerErrorMessage error = SqlStates.getServerError(Throwables.getRootCause(failure));
    return error != null && SqlStates.hasState(failure, "23514") && error.getConstraint() == null;
  }

  /** Returns the replicated table, or its partition, that {@code failure} names as violating. */
  private static List<Source> findViolatingSource(
      Connection connection, SQLException failure, boolean returnsPartition) throws SQLException {
    ServerErrorMessage error = SqlStates.getServerError(Throwables.getRootCause(failure));
    if (error == null || !ViolatingRows.isViolation(failure) || error.getTable() == null) {
      return List.of();
    }
    return Sql.query(
        connection,
        "SELECT table_id, relation::text, member::text FROM rowship.replicated_table, to_regclass(format('%I.%I', ?::text, ?::text)) member WHERE relation IN (member, pg_partition_root(member))",
        row -> new Source(row.getInt(1), row.getString(returnsPartition ? 3 : 2)),
        error.getSchema(),
        error.getTable());
  }
}
