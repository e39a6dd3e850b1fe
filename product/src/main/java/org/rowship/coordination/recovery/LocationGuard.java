package org.rowship.coordination.recovery;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.rowship.coordination.membership.MembershipFiles;
import org.rowship.core.token.LinkRecord;
import org.rowship.core.topology.AgentLocation;
import org.rowship.core.topology.PrimaryHistory;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.StateFile;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.AgentLock;
import org.rowship.storage.catalog.TokenResumption;
import org.rowship.storage.catalog.WriteRefusal;

/**
 * Halts a copy of the office that starts at another location, and a former primary, before either
 * meets a neighbor. A neighbor cannot tell them from the office while that is offline.
 */
public final class LocationGuard {
  private static final String FORMER_PRIMARY =
      "this database server is a former primary, which the agent has left for its promoted standby; make the database URL lead to the new primary";

  private LocationGuard() {}

  /** Writes a {@link Halt} unless the office may replicate from here. */
  public static void checkLocation(OfficeDirectory directory, Connection connection)
      throws IOException, SQLException {
    if (Halt.read(connection).isPresent()) {
      return;
    }
    AgentLocation current = LocationReader.readLocation(directory, connection);
    Optional<Halt> halt = findHalt(directory, connection, current);
    if (halt.isPresent()) {
      halt.get().write(connection);
      if (halt.get().message().equals(FORMER_PRIMARY)) {
        WriteRefusal.setEnabledForDatabase(connection, true);
      }
      return;
    }
    recordRestore(directory, connection, current);
    StateFile<PrimaryHistory> file = openPrimariesFile(directory);
    file.write(
        file.read()
            .orElse(new PrimaryHistory(current.database(), List.of()))
            .withCurrent(current.database()));
    Sql.update(
        connection,
        "UPDATE rowship.copy_priority SET location = ?::jsonb",
        Json.encodeText(current));
  }

  /** Returns the halt that an agent would write if it started at {@code current}. */
  static Optional<Halt> findHalt(
      OfficeDirectory directory, Connection connection, AgentLocation current)
      throws IOException, SQLException {
    if (LocationHash.hasAgentMoved(directory, connection, current.host().isContainer())) {
      return Optional.of(
          Halt.createForCopy(
              directory.getOfficeId(),
              "this can be a copy of the office, such as one for staging, because its agent last ran on another host or in another directory, and now starts "
                  + describeLocation(current)));
    }
    boolean isFormerPrimary =
        openPrimariesFile(directory)
            .read()
            .filter(history -> history.isFormerPrimary(current.database()))
            .isPresent();
    Optional<String> message =
        isFormerPrimary
            ? Optional.of(FORMER_PRIMARY)
            : readRecordedLocation(connection)
                .filter(current::mayBeSecondCopyOf)
                .map(recorded -> describeMove(recorded, current));
    return message.map(text -> Halt.createForCopy(directory.getOfficeId(), text));
  }

  /** Makes the agent ask its neighbors for the retirements and edits that it may have lost. */
  private static void recordRestore(
      OfficeDirectory directory, Connection connection, AgentLocation current) throws SQLException {
    Optional<AgentLocation> recorded =
        readRecordedLocation(connection).filter(current::hasRestoredDatabase);
    if (recorded.isPresent()) {
      new MembershipFiles(directory.getPath())
          .recordRestore(current.hasCopiedDirectory(recorded.get()));
      TokenResumption.recordRestore(connection);
    }
    if (recorded.isEmpty() || current.hasCopiedDirectory(recorded.get())) {
      // After any other start, the directory can be as old as the database.
      new StateFile<>(directory.getPath().resolve(OfficeDirectory.LINKS_FILE), LinkRecord.class)
          .delete();
    }
  }

  private static StateFile<PrimaryHistory> openPrimariesFile(OfficeDirectory directory) {
    return new StateFile<>(directory.getPrimariesFile(), PrimaryHistory.class);
  }

  /** Also suspends its tokens, which the new primary is about to resume, and refuses writes. */
  public static void haltFormerPrimary(Connection connection, int officeId) throws SQLException {
    Halt.createForCopy(officeId, FORMER_PRIMARY).write(connection);
    WriteRefusal.setEnabledForDatabase(connection, true);
  }

  /** Halts a server whose office has joined again with another key, and ends its agent. */
  public static void haltReplacedServer(Connection connection, OfficeDirectory directory)
      throws SQLException {
    Halt halt =
        Halt.createForCopy(
            directory.getOfficeId(),
            "this office has joined again with another key, so this server is replaced; to use its database or deliver its unshipped edits, stop the replacement and run 'rowship join --keep-database' here");
    halt.write(connection);
    throw halt.toException();
  }

  /**
   * Suspends the tokens of a database that has got a new key, because another server can have been
   * the office meanwhile. A running agent is spared: it would have halted in that case.
   */
  public static void suspendTokensAfterJoin(Connection connection) throws SQLException {
    if (AgentLock.tryAcquire(connection)) {
      FormerDatabases.revokeTokens(connection);
    }
  }

  /** Ends the halt of a copy, and makes the agent accept the location of its next start. */
  public static void acceptCopy(OfficeDirectory directory, Connection connection)
      throws IOException, SQLException {
    recordRestore(directory, connection, LocationReader.readLocation(directory, connection));
    Files.deleteIfExists(directory.getPrimariesFile());
    Sql.execute(
        connection,
        "DELETE FROM rowship.halt WHERE kind = 'CLONE'; UPDATE rowship.copy_priority SET priority = DEFAULT, location_hash = NULL, location = NULL");
  }

  static Optional<AgentLocation> readRecordedLocation(Connection connection) throws SQLException {
    return Sql.queryFirst(
        connection,
        "SELECT location::text FROM rowship.copy_priority WHERE location IS NOT NULL",
        row -> Json.decode(row.getString(1).getBytes(StandardCharsets.UTF_8), AgentLocation.class));
  }

  private static String describeMove(AgentLocation recorded, AgentLocation current) {
    return "this can be a copy of the office, such as one for staging, because its agent last ran %s, and now starts %s"
        .formatted(describeLocation(recorded), describeLocation(current));
  }

  private static String describeLocation(AgentLocation location) {
    return "on host %s in %s with the database %s"
        .formatted(location.host().name(), location.directory().path(), location.databaseAddress());
  }
}
