package org.rowship.replication.ship;

import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/** Detects, in a handshake, an office that was cloned or rolled back. */
public interface HistoryCheck {
  /** Returns once the log has the changes of all earlier incarnations, which a hello must state. */
  void captureEarlierOrigins() throws InterruptedException, ExecutionException;

  /** Returns what this office remembers of {@code peerId}. */
  History readHistory(int peerId) throws SQLException;

  /**
   * Throws {@code FatalAgentException} if this office must halt, and {@link LinkException} if the
   * peer must.
   *
   * @param mark the peer's mark from before this link
   */
  void checkHello(int peerId, Message.Hello hello, Mark mark)
      throws SQLException, InterruptedException, ExecutionException;

  /** Follows {@link #checkHello}. Returns null if the link passes no markers. */
  default @Nullable MarkerExchange getMarkerExchange(int peerId) {
    return null;
  }

  /** Returns whether a link whose markers are exchanged may ship now. It is called repeatedly. */
  default boolean mayShip(int peerId) {
    return true;
  }

  /** Throws {@link LinkException} if another link's hello has outdated this link's. */
  void checkOpenLink(int peerId);

  /** Records that both offices have accepted the other's hello, and have rows. */
  void recordOpenedLink(int peerId) throws SQLException;

  /** Follows the last frame of each link, also after a refused hello. */
  void recordClosedLink(int peerId);

  /**
   * Throws {@link LinkException} if the handshake must be repeated, because a peer whose hello had
   * no rows has {@code received} this office's changes from another office.
   */
  default void checkFirstCopy(int peerId, VersionVector received) {}

  /**
   * Throws {@link LinkException} if the handshake must be repeated, because the peer has {@code
   * counters} of this office's origin that were neither in its hello nor sent on any link.
   */
  default void checkUnsentChanges(int peerId, CounterSet counters) {}
}
