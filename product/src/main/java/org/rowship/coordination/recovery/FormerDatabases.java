package org.rowship.coordination.recovery;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.rowship.core.topology.AgentLocation;
import org.rowship.core.topology.DatabaseHistory;
import org.rowship.core.topology.DatabaseHistory.Departure;
import org.rowship.core.topology.DatabaseHistory.Entry;
import org.rowship.core.topology.DatabaseIdentity;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.StateFile;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.TaskGroup;
import org.rowship.storage.catalog.AgentLock;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.TokenResumption;
import org.rowship.storage.catalog.WriteRefusal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one writable database for an office whose directory has used several. A database that the
 * agent has left is fenced: it refuses all replicated writes, and its tokens are suspended.
 */
public final class FormerDatabases {
  private static final Logger LOG = LoggerFactory.getLogger(FormerDatabases.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  /** The SQLSTATEs of a server that lacks the office's login, database or schema. */
  private static final String OTHER_DATABASE = "28P01|3D000|3F000";

  private final OfficeDirectory directory;
  private final TaskGroup tasks;
  private final StateFile<DatabaseHistory> file;
  private DatabaseHistory history;

  private FormerDatabases(OfficeDirectory directory, DatabaseHistory history, TaskGroup tasks) {
    this.directory = directory;
    this.history = history;
    this.tasks = tasks;
    file = openFile(directory);
  }

  /**
   * Makes the database of {@code connection} the writable one. The office must not be halted. A
   * database that the agent leaves now is tried before the call returns, and so before the tokens
   * resume. The unreachable ones are tried until {@code tasks} closes.
   */
  public static void start(OfficeDirectory directory, Connection connection, TaskGroup tasks)
      throws IOException, SQLException {
    AgentLocation location = LocationReader.readLocation(directory, connection);
    Entry current =
        new Entry(location.database(), directory.getDatabase().getAddress(), location.origin());
    String path = directory.getPath().toRealPath().toString();
    DatabaseHistory earlier =
        openFile(directory).read().orElse(new DatabaseHistory(path, current, List.of()));
    if (earlier.current().origin() != current.origin() && LocalState.hasAgentStarted(connection)) {
      // This incarnation has run before the last one, which may have released its tokens.
      revokeTokens(connection);
    } else if (earlier.current().origin() != current.origin()
        && !earlier.current().identity().equals(current.identity())) {
      TokenResumption.recordRestore(connection);
    }
    WriteRefusal.setEnabledForDatabase(connection, false);
    FormerDatabases databases =
        new FormerDatabases(directory, earlier.withCurrent(path, current, Instant.now()), tasks);
    databases.writeHistory();
    for (Departure departure : databases.history.departures()) {
      if (departure.database().equals(earlier.current()) && !databases.tryFence(departure)) {
        LOG.warn(
            "cannot yet make the previous database at {} refuse writes; keep applications away from it",
            departure.database().address());
      }
    }
    if (!databases.history.departures().isEmpty()) {
      tasks.start("former-databases", databases::retryDepartures);
    }
  }

  /**
   * Keeps the agent's login before a join replaces it, because the previous database does not get
   * the new password.
   */
  public static void recordLogin(OfficeDirectory directory) {
    Set<String> urls = new LinkedHashSet<>(readFormerUrls(directory));
    urls.add(directory.getDatabase().getUrl());
    openLoginsFile(directory).write(urls.toArray(String[]::new));
  }

  private static List<String> readFormerUrls(OfficeDirectory directory) {
    return openLoginsFile(directory).read().map(List::of).orElse(List.of());
  }

  private static StateFile<String[]> openLoginsFile(OfficeDirectory directory) {
    return new StateFile<>(directory.getFormerLoginsFile(), String[].class);
  }

  /** Suspends the tokens until the office has caught up with all neighbors, also after a reboot. */
  static void revokeTokens(Connection connection) throws SQLException {
    TokenResumption.recordRestore(connection);
    TokenResumption.suspendTokens(connection);
  }

  private static StateFile<DatabaseHistory> openFile(OfficeDirectory directory) {
    return new StateFile<>(directory.getDatabasesFile(), DatabaseHistory.class);
  }

  private void retryDepartures() throws InterruptedException {
    while (!history.departures().isEmpty()) {
      Thread.sleep(RETRY_INTERVAL.toMillis());
      for (Departure departure : history.departures()) {
        var unused = tryFence(departure);
      }
    }
  }

  /** Returns true once the database is fenced, or each host of its address has another one. */
  private boolean tryFence(Departure departure) {
    Entry former = departure.database();
    boolean isComplete = true;
    for (Database host : directory.getDatabase().splitAddress(former.address())) {
      try (Connection connection = connectToHost(host)) {
        if (isDatabase(connection, former)) {
          isComplete = tryFenceDatabase(connection, former);
          break;
        }
      } catch (SQLException e) {
        LOG.debug("cannot fence the database at {}: {}", host.getAddress(), e.getMessage());
        isComplete &= SqlStates.hasState(e, OTHER_DATABASE);
      }
    }
    if (isComplete) {
      history = history.withoutDeparture(departure);
      writeHistory();
    }
    return isComplete;
  }

  private void writeHistory() {
    file.write(history);
    if (history.departures().isEmpty()) {
      openLoginsFile(directory).delete();
    }
  }

  /** Tries the agent's former logins to that host if it refuses the current password. */
  private Connection connectToHost(Database host) throws SQLException {
    Iterator<Database> formerLogins =
        readFormerUrls(directory).stream()
            .flatMap(url -> new Database(url).splitAddress(host.getAddress()).stream())
            .iterator();
    for (Database login = host; ; login = formerLogins.next()) {
      try {
        return login.connectForProbe(tasks);
      } catch (SQLException e) {
        if (!SqlStates.hasState(e, SqlStates.INVALID_PASSWORD)) {
          throw e;
        } else if (!formerLogins.hasNext()) {
          LOG.warn(
              "the server at {} refuses the agent's login; if it has the previous database, keep applications away from it",
              host.getAddress());
          throw e;
        }
      }
    }
  }

  private boolean isDatabase(Connection connection, Entry former) throws SQLException {
    return !Sql.queryBoolean(connection, "SELECT pg_is_in_recovery()")
        && hasIdentity(connection, former)
        && LocalState.readOrigin(connection) != history.current().origin();
  }

  /** After {@code chown}, the files look like a copy, but the agent's last start is on record. */
  private static boolean hasIdentity(Connection connection, Entry former) throws SQLException {
    DatabaseIdentity identity = LocationReader.readDatabase(connection);
    return identity.equals(former.identity())
        || (identity.hasTimelineOf(former.identity())
            && LocationGuard.readRecordedLocation(connection)
                .filter(location -> location.origin() == former.origin())
                .isPresent());
  }

  /** Spares a database with an agent, since the neighbors then decide which copy halts. */
  private boolean tryFenceDatabase(Connection connection, Entry former) throws SQLException {
    if (!AgentLock.tryAcquire(connection)) {
      return false;
    }
    connection.setAutoCommit(false);
    if (history.current().identity().isPromotedFrom(former.identity())) {
      LocationGuard.haltFormerPrimary(connection, directory.getOfficeId());
    } else {
      revokeTokens(connection);
      WriteRefusal.setEnabledForDatabase(connection, true);
    }
    connection.commit();
    LOG.warn(
        "the previous database at {} now refuses replicated writes; to deliver edits that only it has, see \"Promote a standby\" in the runbooks",
        former.address());
    return true;
  }
}
