package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.rowship.coordination.adoption.RowStaging;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.FormatVersion;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;
import org.rowship.replication.capture.ReplicationSlot;
import org.rowship.replication.snapshot.FirstCopyGuard;
import org.rowship.storage.log.VersionVectorStore;

/**
 * Creates the schema {@code rowship} in an office's database. A failed installation leaves only
 * {@code rowship.next_key()}, which column defaults may name.
 */
public final class Installer {
  public static final List<String> INTERNAL_TABLES =
      List.of(
          "rowship.office",
          "rowship.resolution",
          "rowship.schema_version",
          "rowship.discarded_entry",
          "rowship.office_move",
          TokenSql.TABLE_TOKEN_NAME);

  /** Moves the key generator aside, or CASCADE would drop the column defaults that name it. */
  private static final String REMOVAL_SCRIPT =
      """
      DROP PUBLICATION rowship_outbox;
      CREATE SCHEMA rowship_keys;
      ALTER FUNCTION rowship.next_key SET SCHEMA rowship_keys;
      ALTER SEQUENCE rowship.key_counter SET SCHEMA rowship_keys;
      DROP SCHEMA rowship CASCADE;
      ALTER SCHEMA rowship_keys RENAME TO rowship;
      GRANT USAGE ON SCHEMA rowship TO PUBLIC;
      """;

  private Installer() {}

  @FunctionalInterface
  private interface Step {
    void run(Connection connection, ChangeId seed) throws SQLException;
  }

  /**
   * Installs the head office of a new network. The rows in {@code tables} become the first copy.
   * Returns the login for its agent.
   */
  public static Database initialize(Database database, Topology topology, List<TableConfig> tables)
      throws SQLException {
    return install(
        database,
        topology.getHead().id(),
        tables,
        (connection, seed) -> {
          Sql.execute(connection, "UPDATE rowship.local_state SET has_rows = true");
          TokenSql.resumeTokens(connection);
          for (Office office : topology.offices()) {
            Sql.update(
                connection,
                "INSERT INTO rowship.office (id, name, parent_id, address) VALUES (?, ?, ?, ?)",
                office.id(),
                office.name(),
                office.parentId(),
                office.address());
          }
          VersionVectorStore.APPLIED.append(connection, VersionVector.of(seed));
          VersionVectorStore.LOG_START.append(connection, VersionVector.of(seed));
        });
  }

  /**
   * Installs only {@code rowship.next_key()}, so that tables can be created with it as a default.
   */
  public static void prepare(Database database, int officeId) throws SQLException {
    if (officeId < 1 || officeId > Office.MAX_ID) {
      throw new IllegalArgumentException(
          "the office ID must be from 1 to " + Office.MAX_ID + ", but is " + officeId);
    }
    try (Connection connection = database.connect()) {
      removeIncompleteInstallation(connection);
      Sql.execute(
          connection, SqlTemplate.render("routines/00_keys.sql", Map.of("office_id", officeId)));
    }
  }

  /**
   * Installs a new or rebuilt office, whose agent then gets the rows from a neighbor. Returns the
   * login for that agent.
   */
  public static Database join(Database database, int officeId, List<TableConfig> tables)
      throws SQLException {
    return join(database, officeId, tables, false);
  }

  /**
   * With {@code adoptsRows}, the rows in the tables are set aside for adoption instead of refused.
   */
  public static Database join(
      Database database, int officeId, List<TableConfig> tables, boolean adoptsRows)
      throws SQLException {
    return install(
        database,
        officeId,
        tables,
        (connection, seed) -> {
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
        });
  }

  /**
   * The slot must be newer than the publication and older than the first captured change, and
   * cannot be created in a transaction that has written. So there are three steps.
   */
  private static Database install(
      Database database, int officeId, List<TableConfig> tables, Step lastStep)
      throws SQLException {
    try (Connection connection = database.connect()) {
      checkServer(connection);
      removeIncompleteInstallation(connection);
      boolean hasAgentRole = AgentRole.isNeeded(connection, tables);
      Database login = hasAgentRole ? AgentRole.createLogin(database, connection) : database;
      try {
        createSchema(connection, officeId);
        String slotName = ReplicationSlot.create(connection);
        connection.setAutoCommit(false);
        TableLocks.lockTables(connection, tables);
        Sql.update(
            connection,
            "INSERT INTO rowship.local_state VALUES (?, ?, false, ?)",
            FormatVersion.CURRENT,
            officeId,
            slotName);
        ChangeId seed = drawChangeId(connection);
        for (String name : INTERNAL_TABLES) {
          TableInstaller.enableTable(connection, new TableConfig(name, false, null), seed);
        }
        for (TableConfig table : tables) {
          TableInstaller.enableTable(connection, table, seed);
          Sql.update(
              connection,
              "INSERT INTO rowship.initial_table VALUES (?, ?, ?)",
              table.name(),
              table.token(),
              table.tokenCondition());
        }
        List<String> cascades = DdlGuard.findLocalCascades(connection);
        if (!cascades.isEmpty()) {
          throw new IllegalArgumentException(cascades.get(0));
        }
        lastStep.run(connection, seed);
        if (hasAgentRole) {
          AgentRole.transferOwnership(connection);
        }
        SchemaScripts.runSuperuserScripts(connection, officeId);
        DdlGuard.recordDefinitions(connection);
        connection.commit();
        return login;
      } catch (SQLException | RuntimeException e) {
        if (!connection.getAutoCommit()) {
          connection.rollback();
          connection.setAutoCommit(true);
        }
        removeIncompleteInstallation(connection);
        throw e;
      }
    }
  }

  private static void checkServer(Connection connection) throws SQLException {
    if (!AgentRole.isSuperuser(connection)) {
      throw new IllegalArgumentException(
          "installing Rowship creates event triggers and roles; pass a superuser's URL with --database");
    }
    String encoding = Sql.queryOne(connection, "SHOW server_encoding", row -> row.getString(1));
    if (!encoding.equals("UTF8")) {
      throw new IllegalArgumentException(
          "the database has the encoding %s, which cannot hold all text of other offices; create it with ENCODING 'UTF8'"
              .formatted(encoding));
    }
  }

  private static ChangeId drawChangeId(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT rowship.get_origin(), rowship.draw_counter()",
        row -> new ChangeId(row.getLong(1), row.getLong(2)));
  }

  private static void createSchema(Connection connection, int officeId) throws SQLException {
    connection.setAutoCommit(false);
    SchemaScripts.runNewScripts(connection, SchemaScripts.TABLES, officeId);
    SchemaScripts.replaceRoutines(connection, officeId);
    connection.commit();
    connection.setAutoCommit(true);
  }

  private static void removeIncompleteInstallation(Connection connection) throws SQLException {
    if (Sql.queryBoolean(connection, "SELECT to_regclass('rowship.local_state') IS NULL")) {
      return;
    }
    List<Integer> officeIds =
        Sql.query(connection, "SELECT office_id FROM rowship.local_state", row -> row.getInt(1));
    if (!officeIds.isEmpty()) {
      throw new IllegalArgumentException(
          "this database already belongs to the office with ID " + officeIds.get(0));
    }
    ReplicationSlot.dropAll(connection);
    Sql.execute(connection, REMOVAL_SCRIPT);
  }
}
