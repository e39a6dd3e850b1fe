package org.rowship.replication.ship;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;

class BacklogTurnsTest implements ChannelCursor.Source {
  private static final int SHORT_BYTES = BacklogTurns.MAX_SHORT_BACKLOG_BYTES;

  private final BacklogTurns turns = new BacklogTurns();
  private final Map<Integer, ChannelPosition> channelEnds = new TreeMap<>();
  private long sentBytes;
  private boolean isThinLink;

  @Test
  void shortBacklogsInterruptTheTurnsOfLongOnesAndTheSnapshot() {
    List.of(1, 3, 5).forEach(channel -> setPendingBytes(channel, SHORT_BYTES + 1));
    assertThat(takeTurns(5)).containsExactly(1, 3, 5, null, 1);

    List.of(2, 4).forEach(channel -> setPendingBytes(channel, SHORT_BYTES));
    assertThat(takeTurns(3)).containsExactly(2, 4, 2);

    channelEnds.keySet().removeAll(List.of(2, 4));
    assertThat(takeTurns(3)).containsExactly(3, 5, null);
  }

  @Test
  void channelWithSmallFramesKeepsItsTurnOnAThinLink() {
    isThinLink = true;
    List.of(1, 2).forEach(channel -> setPendingBytes(channel, SHORT_BYTES + 1));
    assertThat(takeTurns(7)).containsExactly(1, 2, 2, 2, null, 1, 2);
  }

  @Override
  public Map<Integer, ChannelPosition> getChannelEnds() {
    return channelEnds;
  }

  @Override
  public List<LogEntry> read(int channel, long afterPosition, int countHint) {
    throw new UnsupportedOperationException();
  }

  private void setPendingBytes(int channel, long byteCount) {
    channelEnds.put(channel, new ChannelPosition(1, 1, byteCount));
  }

  private List<Integer> takeTurns(int turnCount) {
    List<ChannelCursor> backlogs =
        channelEnds.keySet().stream()
            .map(channel -> new ChannelCursor(this, channel, ChannelPosition.START))
            .toList();
    List<Integer> channels = new ArrayList<>();
    for (int index = 0; index < turnCount; index++) {
      ChannelCursor next = turns.chooseNext(backlogs, sentBytes, isThinLink);
      sentBytes += next == null || next.getChannel() == 1 ? 48 << 10 : 8 << 10;
      channels.add(next == null ? null : next.getChannel());
    }
    return channels;
  }
}
