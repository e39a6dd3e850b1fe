package org.rowship.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;

class LogTailTest {
  private static final int STORED_CHANNEL = 7;

  private final LogTail tail = new LogTail(Map.of(STORED_CHANNEL, new ChannelPosition(50, 0, 0)));
  private long position = 50;

  @Test
  void backlogEvictsOnlyItsOwnEntries() {
    List<LogEntry> live = addEntries(1, 100, 200);
    List<LogEntry> backlog = addEntries(2, 100, 100_000);

    assertThat(readEntries(1, 0)).isEqualTo(live);
    assertThat(readEntries(2, backlog.get(78).end().position())).isNull();
    assertThat(readEntries(2, backlog.get(79).end().position()))
        .isEqualTo(backlog.subList(80, 100));
  }

  @Test
  void manySmallEntriesEvictNoLargeOnes() {
    List<LogEntry> backlog = addEntries(2, 10, 100_000);
    List<LogEntry> live = addEntries(1, LogTail.MAX_ENTRY_COUNT, 10);

    assertThat(readEntries(2, 0)).isEqualTo(backlog);
    assertThat(readEntries(1, live.get(8).end().position())).isNull();
    assertThat(readEntries(1, live.get(9).end().position()))
        .isEqualTo(live.subList(10, live.size()));
  }

  @Test
  void storedEntriesAreNotInMemory() {
    List<LogEntry> added = addEntries(STORED_CHANNEL, 3, 1000);

    assertThat(readEntries(STORED_CHANNEL, 49)).isNull();
    assertThat(tail.readEntries(STORED_CHANNEL, 50, Long.MAX_VALUE, 2000))
        .isEqualTo(added.subList(0, 2));
    assertThat(tail.readEntries(STORED_CHANNEL, 50, added.get(0).end().position(), 2000))
        .isEqualTo(added.subList(0, 1));
  }

  private List<LogEntry> readEntries(int channel, long afterPosition) {
    return tail.readEntries(channel, afterPosition, Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  private List<LogEntry> addEntries(int channel, int entryCount, int blockBytes) {
    List<LogEntry> entries = new ArrayList<>();
    for (int index = 0; index < entryCount; index++) {
      long origin = (long) channel << ChangeId.INCARNATION_BITS;
      Segment segment =
          new Segment(origin, CounterSet.of(++position), 1, blockBytes, new byte[blockBytes], null);
      entries.add(new LogEntry(segment, channel, new ChannelPosition(position, 0, 0)));
      tail.addEntries(entries.subList(index, index + 1));
    }
    return entries;
  }
}
