package org.rowship.replication.ship;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.storage.log.ChannelCursor;

/**
 * The order in which channels with a backlog and a snapshot transfer use a link. Short backlogs go
 * first: among many long ones, a busy channel that is briefly late would never become current.
 */
final class BacklogTurns {
  static final int MAX_SHORT_BACKLOG_BYTES = 256 << 10;

  /**
   * On a thin link, a segment of small updates takes 1/30 of the bytes of a chunk. So a turn lasts
   * for a number of bytes there, or a busy channel would starve beside a large transaction.
   */
  private static final int THIN_TURN_BYTES = ChunkedPayload.CHUNK_BYTES / 2;

  /** The channel ID under which a snapshot transfer takes its turn. */
  private static final int SNAPSHOT_TURN = 0;

  private int lastShortTurn;
  private int lastLongTurn;
  private long longTurnEndBytes;

  /**
   * Takes {@code backlogs} in the order of their IDs. Returns null for the snapshot's turn.
   *
   * @param sentBytes the total that the link has sent
   */
  @Nullable ChannelCursor chooseNext(
      List<ChannelCursor> backlogs, long sentBytes, boolean isThinLink) {
    List<ChannelCursor> shortBacklogs = backlogs.stream().filter(BacklogTurns::isShort).toList();
    if (!shortBacklogs.isEmpty()) {
      ChannelCursor following = findFollowing(shortBacklogs, lastShortTurn);
      ChannelCursor next = following == null ? shortBacklogs.get(0) : following;
      lastShortTurn = next.getChannel();
      return next;
    }
    ChannelCursor current = findFollowing(backlogs, lastLongTurn - 1);
    if (current != null && current.getChannel() == lastLongTurn && sentBytes < longTurnEndBytes) {
      return current;
    }
    longTurnEndBytes = isThinLink ? sentBytes + THIN_TURN_BYTES : 0;
    ChannelCursor next = findFollowing(backlogs, lastLongTurn);
    lastLongTurn = next == null ? SNAPSHOT_TURN : next.getChannel();
    return next;
  }

  static boolean isShort(ChannelCursor backlog) {
    return backlog.getPendingBytes() <= MAX_SHORT_BACKLOG_BYTES;
  }

  private static @Nullable ChannelCursor findFollowing(List<ChannelCursor> cursors, int channel) {
    return cursors.stream()
        .filter(cursor -> cursor.getChannel() > channel)
        .findFirst()
        .orElse(null);
  }
}
