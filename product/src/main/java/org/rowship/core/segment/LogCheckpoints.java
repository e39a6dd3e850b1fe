package org.rowship.core.segment;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Earlier ends of the log, with what it had then. They let a peer that has got its changes on
 * another route resume near the end, where its own mark would make the shipper read all in between.
 * Checkpoint n replaces the last one with as many trailing zero bits, so the intervals between them
 * grow with their age. It is thread-safe.
 */
public final class LogCheckpoints {
  private final Mark[] checkpoints = new Mark[Long.SIZE + 1];
  private long count;

  public LogCheckpoints() {
    Arrays.fill(checkpoints, Mark.START);
  }

  public synchronized void addCheckpoint(Mark logEnd) {
    checkpoints[Long.numberOfTrailingZeros(count++)] = logEnd;
  }

  /**
   * Advances each channel of {@code mark} to the last checkpoint that its version vector covers.
   */
  public synchronized Mark advanceMark(Mark mark) {
    Map<Integer, ChannelPosition> positions = new HashMap<>(mark.positions());
    for (Mark checkpoint : checkpoints) {
      checkpoint
          .getResumePoint(mark.versionVector())
          .positions()
          .forEach((channel, end) -> positions.merge(channel, end, ChannelPosition::selectLater));
    }
    return new Mark(positions, mark.versionVector());
  }
}
