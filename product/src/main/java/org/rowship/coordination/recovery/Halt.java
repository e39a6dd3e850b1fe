package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.FatalAgentException;
import org.rowship.storage.catalog.TokenResumption;
import org.rowship.storage.log.VersionVectorStore;

/**
 * A durable stop of this office's replication.
 *
 * @param origin the origin that must not be used again
 * @param delivered what a neighbor had acknowledged before the histories diverged
 * @param peerId that neighbor
 * @param fork the rollback, of this office or of one whose changes it has received
 */
public record Halt(
    Kind kind, String message, long origin, VersionVector delivered, int peerId, Fork fork) {
  /** A rollback of {@code officeId}. Its change IDs outside {@code common} are ambiguous. */
  public record Fork(int officeId, VersionVector common) {}

  /** Why the office halted. */
  public enum Kind {
    /** Another copy of the office replicates, or may do so. The change IDs of both are valid. */
    CLONE,
    /** The office has reused change IDs, is about to, or has received such changes. */
    ROLLBACK
  }

  /** A copy's change IDs are valid, so its recovery needs no new origin and no neighbor's state. */
  static Halt createForCopy(int officeId, String message) {
    return new Halt(
        Kind.CLONE,
        message,
        0,
        VersionVector.EMPTY,
        Office.NONE,
        new Fork(officeId, VersionVector.EMPTY));
  }

  /** Throws {@link FatalAgentException} if the office is halted. */
  public static void checkAbsent(Connection connection) throws SQLException {
    Optional<Halt> halt = read(connection);
    if (halt.isPresent()) {
      throw halt.get().toException();
    }
  }

  public static Optional<Halt> read(Connection connection) throws SQLException {
    // Of several halts, a rollback needs the more thorough recovery.
    return Sql.queryFirst(
        connection,
        "SELECT kind, message, origin, delivered, peer_id, forked_office_id, common FROM rowship.halt ORDER BY kind DESC",
        row ->
            new Halt(
                Kind.valueOf(row.getString(1)),
                row.getString(2),
                row.getLong(3),
                VersionVectorStore.decode(row.getBytes(4)),
                row.getInt(5),
                new Fork(row.getInt(6), VersionVectorStore.decode(row.getBytes(7)))));
  }

  /** Also suspends the tokens, which another copy or history may have moved. */
  void write(Connection connection) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.halt VALUES (?, ?, ?, ?, ?, ?, ?)",
        kind.name(),
        message,
        origin,
        VersionVectorStore.encode(delivered),
        peerId,
        fork.officeId(),
        VersionVectorStore.encode(fork.common()));
    TokenResumption.suspendTokens(connection);
  }

  FatalAgentException toException() {
    return new FatalAgentException(
        "replication is halted: "
            + message
            + ". This office's edits are kept; see 'rowship office recover --help'");
  }
}
