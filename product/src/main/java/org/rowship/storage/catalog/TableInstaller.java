package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.rowship.core.change.Change;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;

/** Enables replication of one table, inside the caller's transaction. */
public final class TableInstaller {
  private TableInstaller() {}

  /** Returns the quoted, qualified name of the table that a configuration names. */
  public static String resolveName(Connection connection, String configuredName)
      throws SQLException {
    return findName(connection, configuredName)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "table "
                        + configuredName
                        + " does not exist; create it before enabling replication"));
  }

  public static List<String> resolveNames(Connection connection, List<TableConfig> tables)
      throws SQLException {
    List<String> names = new ArrayList<>();
    for (TableConfig table : tables) {
      names.add(resolveName(connection, table.name()));
    }
    return names;
  }

  public static Optional<String> findName(Connection connection, String configuredName)
      throws SQLException {
    return Sql.queryStrings(
            connection,
            """
        SELECT c.oid::regclass::text FROM parse_ident(?) parts, pg_class c
        WHERE cardinality(parts) <= 2 AND c.relkind IN ('r', 'p') AND c.oid = to_regclass(
          format('%I.%I', coalesce(parts[cardinality(parts) - 1], 'public'), parts[cardinality(parts)]))
        """,
            configuredName)
        .stream()
        .findFirst();
  }

  /** Stamps the existing rows with {@code seed} and starts capturing changes. */
  public static void enableTable(Connection connection, TableConfig config, ChangeId seed)
      throws SQLException {
    enableTable(connection, config, seed, 0);
  }

  /** Enables a table on a running network. The caller must publish or remove its rows. */
  public static Table addTable(Connection connection, TableConfig config, int migrationId)
      throws SQLException {
    SequenceModes.assignModes(connection, List.of(config));
    AgentRole.grantAccess(connection, resolveName(connection, config.name()));
    List<String> obstacles =
        Sql.queryStrings(
            connection,
            "SELECT rowship.find_subscriber_obstacles(ARRAY[?::regclass])",
            resolveName(connection, config.name()));
    if (!obstacles.isEmpty()) {
      throw new IllegalArgumentException(obstacles.get(0));
    }
    long origin = LocalState.readOrigin(connection);
    return enableTable(connection, config, new ChangeId(origin, 0), migrationId);
  }

  /**
   * Makes the rows of a table that was just added inserts of this office. Their edit time is a
   * whole second, by which {@link #getAddedRowCondition} tells them from an application's inserts.
   */
  public static void publishRows(Connection connection, SchemaVersion schemaVersion)
      throws SQLException {
    int outboxIndex = LocalState.readOutboxIndex(connection);
    // The reference to t makes the subquery run for each row. A function in FROM would run once.
    String script =
        """
        SET LOCAL session_replication_role = replica;
        WITH stamped AS (
          UPDATE %s t SET (_counter, _origin_counter) = (
            SELECT n, n FROM (SELECT rowship.draw_counter() AS n WHERE t._version = 1) drawn),
            _edited_at = date_trunc('second', now()),
            _token_holder = CASE WHEN _token_holder = 0 THEN 0 ELSE (SELECT id FROM rowship.office WHERE parent_id = 0) END
          RETURNING _origin, _origin_counter, _version, _edited_at, _token_epoch, _token_holder, %s, 0, 0, %s, %s, %s)
        INSERT INTO rowship.outbox_%s TABLE stamped;
        SET LOCAL session_replication_role = origin
        """
            .formatted(
                schemaVersion.tableName(),
                schemaVersion.tableId(),
                schemaVersion.id(),
                schemaVersion.getKeyImage("t"),
                schemaVersion.getValuesImage("t"),
                outboxIndex);
    InternalWrite.STAMP.runMarked(
        connection, () -> ApplicationSettings.executeScript(connection, script));
  }

  /** Returns the SQL condition that {@link #publishRows} may have set the time {@code editedAt}. */
  public static String getAddedRowCondition(String editedAt) {
    return "%1$s = date_trunc('second', %1$s)".formatted(editedAt);
  }

  private static Table enableTable(
      Connection connection, TableConfig config, ChangeId seed, int migrationId)
      throws SQLException {
    String name = resolveName(connection, config.name());
    checkColumnNames(connection, name);

    int tableId =
        name.equals("rowship.schema_version")
            ? Change.MIGRATION_TABLE_ID
            : computeTableId(name, migrationId);
    return installTable(connection, new TableEntry(tableId, config, 0, "{}", false), seed);
  }

  /** A name can be reused after a table is removed or renamed. */
  static int computeTableId(String name, int migrationId) {
    return SchemaVersion.computeId(name + " " + migrationId);
  }

  /** Enables a table under given IDs. It has the stamp columns if another office's dump made it. */
  public static Table installTable(Connection connection, TableEntry entry, ChangeId seed)
      throws SQLException {
    TableConfig config = entry.config();
    String name = insertEntry(connection, entry);
    Sql.call(
        connection, "SELECT rowship.queue_orphan_scans(?::regclass, ?)", name, entry.tableId());
    IndexFunctions.pinSearchPath(connection, name);
    SerialColumns.adaptColumns(connection, name);
    DdlGuard.checkTable(connection, name);
    StampColumns.addColumns(connection, name, seed, config.token() ? seed.getOfficeId() : 0);
    Table table = TableReader.readTable(connection, entry.tableId());
    InternalWrite.STAMP.runMarked(connection, () -> TokenSql.protectSeededRows(connection, table));
    checkRowSizes(connection, table);
    ScopeSql.checkExistingRows(connection, table);
    IntervalGuard.checkExistingRows(connection, table);
    XmlGuard.checkExistingRows(connection, table);
    TextFormGuard.checkExistingRows(connection, table);
    StampColumns.checkRoom(connection, name);
    checkValidated(connection, name);
    try (var unused = DefaultPrivileges.suspend(connection)) {
      new TombstoneTable(table.schemaVersion()).create(connection);
      CaptureTriggers.install(connection, table, seed.getOfficeId());
    }
    if (entry.isBeingRemoved()) {
      WriteRefusal.setEnabled(connection, name, true);
    }
    CatalogReader.incrementVersion(connection);
    return table;
  }

  /**
   * Fails where {@link #enableTable} would for the rows or the token condition. It blocks the
   * writers only of a table that is almost a page wide. The caller must roll back.
   */
  public static void checkRows(Connection connection, TableConfig config) throws SQLException {
    TableEntry entry =
        new TableEntry(SchemaVersion.computeId(config.name()), config, 0, "{}", false);
    String name = insertEntry(connection, entry);
    IndexFunctions.pinSearchPath(connection, name);
    Table table = TableReader.readTable(connection, entry.tableId());
    TokenSql.checkCondition(connection, table);
    checkRowSizes(connection, table);
    TextFormGuard.checkExistingRows(connection, table);
    if (StampColumns.canFillPage(connection, name)) {
      new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT).limitLockWaits(connection);
      StampColumns.addColumns(connection, name, ChangeId.NONE, 0);
      StampColumns.checkRoom(connection, name);
    }
  }

  /** Returns the table's qualified name. */
  private static String insertEntry(Connection connection, TableEntry entry) throws SQLException {
    TableConfig config = entry.config();
    String name = resolveName(connection, config.name());
    Sql.update(
        connection,
        "INSERT INTO rowship.replicated_table VALUES (?, ?::regclass, ?, ?, ?, ?::jsonb, NULL, ?::jsonb)",
        entry.tableId(),
        name,
        config.token(),
        config.tokenCondition(),
        entry.migrationId(),
        entry.restoreActions(),
        WriterStore.encodeWriters(config.writers()));
    SubsetStore.insertScope(connection, entry.tableId(), name, config.scope());
    return name;
  }

  /**
   * Only a table with out-of-line values can have a row above the limit, so others are not read.
   */
  private static void checkRowSizes(Connection connection, Table table) throws SQLException {
    long maxBytes =
        Sql.queryLong(
            connection,
            """
            SELECT max(length(%s)) FROM %s t WHERE EXISTS (
              SELECT FROM rowship.get_table_tree(?::regclass) member JOIN pg_class c ON c.oid = member WHERE pg_relation_size(c.reltoastrelid) > 0)
            """
                .formatted(table.schemaVersion().getValuesImage("t"), table.name()),
            table.name());
    if (maxBytes > Change.MAX_IMAGE_BYTES) {
      throw new IllegalArgumentException(
          "a row of %s has %d bytes; Rowship replicates at most %d"
              .formatted(table.name(), maxBytes, Change.MAX_IMAGE_BYTES));
    }
  }

  /** Refuses a NOT VALID constraint, under which a new office could not take the existing rows. */
  public static void checkValidated(Connection connection, String name) throws SQLException {
    List<String> remedies =
        Sql.queryStrings(
            connection,
            """
            SELECT format('ALTER %s VALIDATE CONSTRAINT %I',
              CASE WHEN contypid = 0 THEN 'TABLE ' || conrelid::regclass ELSE 'DOMAIN ' || contypid::regtype END, conname)
            FROM rowship.get_unvalidated_constraints(?::regclass)
            """,
            name);
    if (!remedies.isEmpty()) {
      throw new IllegalArgumentException(
          "table %s may have rows that other offices would reject; run %s"
              .formatted(name, remedies.get(0)));
    }
  }

  private static void checkColumnNames(Connection connection, String name) throws SQLException {
    if (Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM rowship.replicated_table WHERE relation = ?::regclass)",
        name)) {
      throw new IllegalArgumentException("table " + name + " is already replicated");
    }
    List<String> clashes =
        Sql.queryStrings(
            connection,
            "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attname::text = ANY (?)",
            name,
            StampColumns.NAMES.toArray(String[]::new));
    if (!clashes.isEmpty()) {
      throw new IllegalArgumentException(
          "table %1$s has the column %2$s, and Rowship adds one of that name; run ALTER TABLE %1$s RENAME %2$s TO another name"
              .formatted(name, clashes.get(0)));
    }
  }
}
