package org.rowship.app.setup;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;
import org.rowship.replication.capture.ReplicationSlot;
import org.rowship.storage.catalog.AgentRole;
import org.rowship.storage.catalog.DdlGuard;
import org.rowship.storage.catalog.DefaultPrivileges;
import org.rowship.storage.catalog.IncompatibilityFinder;
import org.rowship.storage.catalog.IncompatibilityReport;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.SchemaScripts;
import org.rowship.storage.catalog.SubsetStore;
import org.rowship.storage.catalog.TableInstaller;
import org.rowship.storage.store.OutboxStore;

/**
 * Creates the schema {@code rowship} in an office's database. A failed installation leaves only the
 * functions of {@link #installKeyFunction}, which the application's schema may name.
 *
 * @param storesSuperuser whether the agent logs in with the URL of {@code database}
 * @param notices takes a sentence for each change outside that schema
 */
public record Installer(
    Database database, int officeId, boolean storesSuperuser, Consumer<String> notices) {
  /** Moves the functions aside, or CASCADE would drop the defaults and triggers that name them. */
  private static final String REMOVAL_SCRIPT =
      """
      DROP PUBLICATION IF EXISTS rowship_outbox;
      DROP SCHEMA IF EXISTS rowship_shadow CASCADE;
      CREATE SCHEMA rowship_keys;
      DO $$ BEGIN
        EXECUTE (SELECT string_agg(format('ALTER FUNCTION %s SET SCHEMA rowship_keys', oid::regprocedure), ';')
          FROM pg_proc WHERE pronamespace = 'rowship'::regnamespace AND proname IN ('next_key', 'is_merging'));
      END $$;
      ALTER SEQUENCE rowship.key_counter SET SCHEMA rowship_keys;
      ALTER VIEW IF EXISTS rowship.key_counter_lock SET SCHEMA rowship_keys;
      DROP SCHEMA rowship CASCADE;
      ALTER SCHEMA rowship_keys RENAME TO rowship;
      GRANT USAGE ON SCHEMA rowship TO PUBLIC;
      """;

  /** Enables the tables, first in the installation's last transaction. */
  public interface TableSetup {
    /** Returns the existing tables, which are locked beforehand. */
    List<TableConfig> listExistingTables();

    void enableTables(Connection connection, ChangeId seed) throws SQLException;
  }

  /** Installs only {@code rowship.next_key()}, so that tables can have it as a default. */
  public static void installKeyFunction(Database database, int officeId) throws SQLException {
    if (officeId < 1 || officeId > Office.MAX_ID) {
      throw new IllegalArgumentException(
          "the office ID must be from 1 to " + Office.MAX_ID + ", but is " + officeId);
    }
    try (Connection connection = database.connect()) {
      connection.setAutoCommit(false);
      removeIncompleteInstallation(connection);
      try (var unused = DefaultPrivileges.suspend(connection)) {
        Sql.execute(
            connection, SqlTemplate.render("routines/00_keys.sql", Map.of("office_id", officeId)));
      }
      connection.commit();
    }
  }

  /** Checks {@code tables} in a transaction that is rolled back. */
  public IncompatibilityReport findObstacles(List<TableConfig> tables) throws SQLException {
    try (Connection connection = database.connect()) {
      createSchema(connection);
      IncompatibilityReport report = IncompatibilityFinder.findObstacles(connection, tables);
      connection.rollback();
      return report;
    }
  }

  /** Describes the rows and token conditions that {@link #install} would refuse. */
  public List<String> findRowObstacles(List<TableConfig> tables) throws SQLException {
    List<String> messages = new ArrayList<>();
    try (Connection connection = database.connect()) {
      createSchema(connection);
      Savepoint start = connection.setSavepoint();
      for (TableConfig table : tables) {
        try {
          TableInstaller.checkRows(connection, table);
        } catch (IllegalArgumentException e) {
          messages.add(String.valueOf(e.getMessage()));
        }
        connection.rollback(start);
      }
      connection.rollback();
    }
    return messages;
  }

  /** Installs a full office. */
  public Database install(TableSetup setup) throws SQLException {
    return install(setup, Subscription.NONE);
  }

  /**
   * Returns the agent's login. The slot must be newer than the publication and older than the first
   * captured change, and cannot be created in a transaction that has written. So there are three
   * transactions.
   */
  Database install(TableSetup setup, Subscription subscription) throws SQLException {
    try (Connection connection = database.connect()) {
      createSchema(connection);
      connection.setAutoCommit(true);
      try {
        OfficeRoles roles = new OfficeRoles(connection);
        Database login = storesSuperuser ? database : roles.createLogin(database);
        String slotName = ReplicationSlot.create(connection);
        connection.setAutoCommit(false);
        TableLocks.lockTables(connection, setup.listExistingTables());
        SubsetStore.insertLocalSubscription(connection, subscription);
        enableTables(connection, setup, slotName);
        if (!storesSuperuser) {
          roles.transferOwnership(notices);
        }
        SchemaScripts.runSuperuserScripts(connection, officeId);
        DdlGuard.recordDefinitions(connection);
        connection.commit();
        return login;
      } catch (SQLException | RuntimeException e) {
        if (!connection.isClosed()) {
          connection.setAutoCommit(false);
          connection.rollback();
          removeIncompleteInstallation(connection);
          connection.commit();
        }
        throw e;
      }
    }
  }

  /** Returns a new login for an installed office. A URL that is no superuser's stays in use. */
  Database renewLogin() throws SQLException {
    try (Connection connection = database.connect()) {
      if (storesSuperuser || !AgentRole.isSuperuser(connection)) {
        return database;
      }
      OfficeRoles roles = new OfficeRoles(connection);
      Database login = roles.createLogin(database);
      if (!roles.isOwnedByAgent()) {
        connection.setAutoCommit(false);
        Sql.execute(connection, "SET LOCAL session_replication_role = replica");
        roles.transferOwnership(notices);
        SchemaScripts.runSuperuserScripts(connection, officeId);
        connection.commit();
      }
      return login;
    }
  }

  static void requireSuperuser(Connection connection) throws SQLException {
    if (!AgentRole.isSuperuser(connection)) {
      throw new IllegalArgumentException(
          "this command changes event triggers and roles; pass a superuser's URL with --database");
    }
  }

  private void enableTables(Connection connection, TableSetup setup, String slotName)
      throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.local_state VALUES (?, ?, false, ?)",
        FormatVersion.CURRENT,
        officeId,
        slotName);
    setup.enableTables(connection, OutboxStore.drawChangeId(connection));
  }

  /** Leaves the transaction open. */
  private void createSchema(Connection connection) throws SQLException {
    requireSuperuser(connection);
    String encoding = Sql.queryString(connection, "SHOW server_encoding");
    if (!encoding.equals("UTF8")) {
      throw new IllegalArgumentException(
          "the database has the encoding %s, which cannot hold all text of other offices; create it with ENCODING 'UTF8'"
              .formatted(encoding));
    }
    connection.setAutoCommit(false);
    removeIncompleteInstallation(connection);
    try (var unused = DefaultPrivileges.suspend(connection)) {
      SchemaScripts.runNewScripts(connection, SchemaScripts.TABLES, officeId);
      SchemaScripts.replaceRoutines(connection, officeId);
    }
  }

  static void removeIncompleteInstallation(Connection connection) throws SQLException {
    int installedId = LocalState.readOfficeId(connection);
    if (installedId != Office.NONE) {
      throw new IllegalArgumentException(
          "this database already belongs to the office with ID " + installedId);
    } else if (Sql.hasRelation(connection, "rowship.local_state")) {
      ReplicationSlot.dropAll(connection);
      try (var unused = DefaultPrivileges.suspend(connection)) {
        Sql.execute(connection, REMOVAL_SCRIPT);
      }
    }
  }
}
