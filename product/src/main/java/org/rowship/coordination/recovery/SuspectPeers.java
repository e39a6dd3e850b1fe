package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.codec.Decoder;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Fork;
import org.rowship.core.shipping.History.Witness;
import org.rowship.core.shipping.Message;
import org.rowship.platform.database.Sql;
import org.rowship.replication.ship.LinkException;
import org.rowship.storage.log.SegmentStore;
import org.rowship.storage.log.VersionVectorStore;

/**
 * The neighbors to which a discarded copy may have shipped changes with reused IDs. Each is refused
 * until it is proven to have none, or has discarded its own copy.
 */
final class SuspectPeers {
  private SuspectPeers() {}

  /** Records every neighbor but the one that caused {@code halt}, before the log is discarded. */
  static void recordPeers(Connection connection, Halt halt) throws SQLException {
    Fork fork = halt.fork();
    int peerCount =
        Sql.update(
            connection,
            "INSERT INTO rowship.suspect_peer (peer_id, office_id, common) SELECT DISTINCT peer_id, ?, ? FROM rowship.peer_origin WHERE peer_id <> ? ON CONFLICT DO NOTHING",
            fork.officeId(),
            VersionVectorStore.encode(fork.common()),
            halt.peerId());
    if (peerCount > 0 && halt.isOwnFork()) {
      recordWitnesses(connection, fork);
    }
  }

  private static void recordWitnesses(Connection connection, Fork fork) throws SQLException {
    SegmentStore store = new SegmentStore(connection);
    Sql.forEachRow(
        connection,
        "SELECT encoded FROM rowship.segment WHERE lane = ?",
        row -> {
          Segment segment = Segment.decode(new Decoder(row.getBytes(1)));
          if (!segment.isCoveredBy(fork.common())) {
            Witness witness = Witnesses.createWitness(store, segment);
            Sql.update(
                connection,
                "INSERT INTO rowship.discarded_witness VALUES (?, ?, ?)",
                witness.id().origin(),
                witness.id().counter(),
                witness.editedAtMicros());
          }
        },
        fork.officeId());
    Sql.update(
        connection,
        "UPDATE rowship.suspect_peer SET unwitnessed = ? WHERE office_id = ? AND common = ?",
        VersionVectorStore.encode(
            VersionVectorStore.LOG_START
                .read(connection)
                .filterOffice(fork.officeId())
                .union(fork.common())),
        fork.officeId(),
        VersionVectorStore.encode(fork.common()));
  }

  /** Returns the forks of which {@code peerId} was found to have the discarded history. */
  static List<Fork> readConfirmedForks(Connection connection, int peerId) throws SQLException {
    return readForks(connection, peerId, true);
  }

  /** Throws {@link LinkException} if the peer may have the discarded history, or else clears it. */
  static void checkPeer(Connection connection, int peerId, Message.Hello hello)
      throws SQLException {
    List<Fork> forks = readForks(connection, peerId, false);
    for (Fork fork : forks) {
      if (fork.isExceededBy(hello.logged())
          && !hasSurvivingHistory(connection, peerId, fork, hello.history().witnesses())) {
        Sql.update(
            connection,
            "UPDATE rowship.suspect_peer SET is_confirmed = true WHERE peer_id = ? AND office_id = ?",
            peerId,
            fork.officeId());
        throw new LinkException(
            "office %d may have changes that office %d made after a rollback; it halts once this office has its first copy, and needs 'rowship office recover'"
                .formatted(peerId, fork.officeId()));
      }
    }
    if (!forks.isEmpty()) {
      Sql.update(connection, "DELETE FROM rowship.suspect_peer WHERE peer_id = ?", peerId);
      Sql.execute(
          connection,
          "DELETE FROM rowship.discarded_witness WHERE NOT EXISTS (TABLE rowship.suspect_peer)");
    }
  }

  /**
   * A relayed segment has the witness of one of the segments that it joins. So a peer whose newest
   * witness was not in the discarded log got that segment from the other history.
   */
  private static boolean hasSurvivingHistory(
      Connection connection, int peerId, Fork fork, List<Witness> witnesses) throws SQLException {
    if (witnesses.isEmpty()) {
      return false;
    }
    // Both histories can close the same gap, so a change is the better witness.
    Witness newest =
        witnesses.stream()
            .filter(witness -> witness.editedAtMicros() != Witness.CLOSED_GAP)
            .findFirst()
            .orElse(witnesses.get(0));
    return Sql.query(
            connection,
            """
            SELECT unwitnessed FROM rowship.suspect_peer WHERE peer_id = ? AND office_id = ? AND unwitnessed IS NOT NULL
              AND NOT EXISTS (SELECT FROM rowship.discarded_witness WHERE (origin, counter, edited_at_micros) = (?, ?, ?))
            """,
            row -> new Decoder(row.getBytes(1)).readVersionVector(),
            peerId,
            fork.officeId(),
            newest.id().origin(),
            newest.id().counter(),
            newest.editedAtMicros())
        .stream()
        .anyMatch(unwitnessed -> !unwitnessed.contains(newest.id()));
  }

  private static List<Fork> readForks(Connection connection, int peerId, boolean isConfirmedOnly)
      throws SQLException {
    return Sql.query(
        connection,
        "SELECT office_id, common FROM rowship.suspect_peer WHERE peer_id = ? AND (is_confirmed OR NOT ?)",
        row -> new Fork(row.getInt(1), new Decoder(row.getBytes(2)).readVersionVector()),
        peerId,
        isConfirmedOnly);
  }
}
