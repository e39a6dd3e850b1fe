package org.rowship.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.rowship.agent.FatalAgentException;
import org.rowship.core.codec.Decoder;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.database.Sql;
import org.rowship.log.KnowledgeStore;

/**
 * A durable stop of this office's replication.
 *
 * @param origin the origin that must not be used again
 * @param delivered what a neighbor had acknowledged before the histories diverged
 */
public record Halt(Kind kind, String message, long origin, Knowledge delivered) {
  /** Why the office halted. */
  public enum Kind {
    /** Another copy of the office has connected since. The change IDs of both are valid. */
    CLONE,
    /** The office has reused change IDs, or is about to. */
    ROLLBACK
  }

  /** Throws {@link FatalAgentException} if the office is halted. */
  public static void checkAbsent(Connection connection) throws SQLException {
    Optional<Halt> halt = read(connection);
    if (halt.isPresent()) {
      throw halt.get().toException();
    }
  }

  static Optional<Halt> read(Connection connection) throws SQLException {
    // Of several halts, a rollback needs the more thorough recovery.
    return Sql.query(
            connection,
            "SELECT kind, message, origin, delivered FROM rowship.halt ORDER BY kind DESC",
            row ->
                new Halt(
                    Kind.valueOf(row.getString(1)),
                    row.getString(2),
                    row.getLong(3),
                    new Decoder(row.getBytes(4)).readKnowledge()))
        .stream()
        .findFirst();
  }

  void write(Connection connection) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.halt VALUES (?, ?, ?, ?)",
        kind.name(),
        message,
        origin,
        KnowledgeStore.encode(delivered));
  }

  FatalAgentException toException() {
    return new FatalAgentException(
        "replication is halted: "
            + message
            + ". This office's edits are kept; see 'rowship office recover --help'");
  }
}
