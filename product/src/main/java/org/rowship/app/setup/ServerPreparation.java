package org.rowship.app.setup;

import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.rowship.operations.doctor.SettingChecks;
import org.rowship.operations.server.HostProbe;
import org.rowship.operations.server.HostResources;
import org.rowship.operations.server.ServerTuning;
import org.rowship.operations.server.ServerTuning.SettingChange;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Deadline;
import org.rowship.storage.catalog.AgentRole;

/** Gives a PostgreSQL server the settings for an office, as a superuser. */
public final class ServerPreparation {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** The names that an operator has written to a file, maybe without a reload or a restart. */
  private static final String CHOSEN_NAMES =
      """
      SELECT name FROM pg_settings s JOIN pg_file_settings f USING (name) WHERE name = ANY (?) GROUP BY name
      HAVING count(*) > 1 OR bool_or(f.setting <> current_setting(name) OR f.sourcefile <> current_setting('config_file'))
      """;

  private final Database database;
  private final PrintStream output;

  public ServerPreparation(Database database, PrintStream output) {
    this.database = database;
    this.output = output;
  }

  /** Describes the unsafe settings that are an operator's choice, which set-up does not change. */
  public List<String> findErrors() throws SQLException {
    try (Connection connection = database.connect()) {
      List<String> errors = new ArrayList<>(SettingChecks.findErrors(connection));
      for (SettingChange change : ServerTuning.findRequiredChanges(connection)) {
        errors.removeIf(error -> error.startsWith(change.name() + ":"));
      }
      return errors;
    }
  }

  public List<SettingChange> planChanges() throws SQLException {
    try (Connection connection = database.connect()) {
      List<SettingChange> changes = new ArrayList<>(ServerTuning.findRequiredChanges(connection));
      if (changes.isEmpty() && !AgentRole.isSuperuser(connection)) {
        // An office can enrol again with its agent's login.
        return changes;
      }
      Installer.requireSuperuser(connection);
      HostResources host = HostProbe.measureHost(connection);
      if (host == null) {
        output.println("The database's host is not Linux; size shared_buffers and max_wal_size.");
        return changes;
      }
      List<SettingChange> sizes = ServerTuning.findSizeChanges(connection, host);
      Object names = sizes.stream().map(SettingChange::name).toArray(String[]::new);
      List<String> chosenNames = Sql.queryStrings(connection, CHOSEN_NAMES, names);
      if (chosenNames.contains("max_wal_size")) {
        chosenNames.add("min_wal_size");
      }
      sizes.stream().filter(size -> !chosenNames.contains(size.name())).forEach(changes::add);
      return changes;
    }
  }

  /** Returns when the required settings are in effect. */
  public void prepareServer(Duration restartTimeout) throws SQLException, InterruptedException {
    List<SettingChange> changes = planChanges();
    try (Connection connection = database.connect()) {
      for (SettingChange change : changes) {
        Sql.execute(connection, change.formatStatement());
        output.printf(
            "Set %s = %s (was %s).%n", change.name(), change.newValue(), change.oldValue());
      }
      if (!changes.isEmpty()) {
        Sql.execute(connection, "SELECT pg_reload_conf()");
      }
    }
    if (!isReady()) {
      output.println(
          "PostgreSQL needs a restart: run 'sudo systemctl restart postgresql' in another shell. Waiting for it...");
      waitUntilReady(restartTimeout);
    } else if (changes.stream().anyMatch(SettingChange::needsRestart)) {
      output.println("The new shared_buffers takes effect at the next restart of PostgreSQL.");
    }
  }

  private void waitUntilReady(Duration timeout) throws InterruptedException {
    for (Deadline deadline = Deadline.after(timeout);
        !isReady();
        Thread.sleep(POLL_INTERVAL.toMillis())) {
      if (deadline.isExpired()) {
        throw new IllegalStateException(
            "PostgreSQL did not restart with the new settings within --restart-timeout; restart it, and repeat the command");
      }
    }
  }

  private boolean isReady() {
    try (Connection connection = database.connect()) {
      return ServerTuning.findRequiredChanges(connection).isEmpty();
    } catch (SQLException e) {
      // The server is restarting.
      return false;
    }
  }
}
