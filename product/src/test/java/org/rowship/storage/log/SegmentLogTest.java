package org.rowship.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.Signal;

/** A log with a long stored backlog in each of many channels. */
class SegmentLogTest implements SegmentStore {
  private static final int CHANNEL_COUNT = 250;
  private static final int ENTRY_BYTES = 1000;

  private long readBytes;

  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void boundsWhatTheCursorsOfAllSubscribersReadAhead(int subscriberCount) throws SQLException {
    Mark end = new Mark(readChannelEnds(), VersionVector.EMPTY);
    SegmentLog log = new SegmentLog(this, VersionVector.EMPTY, end, VersionVector.EMPTY);
    for (int index = 0; index < subscriberCount; index++) {
      log.subscribe(new Signal());
    }

    for (int channel = 1; channel <= CHANNEL_COUNT; channel++) {
      assertThat(log.read(channel, 0, 1000)).isNotEmpty();
    }

    long firstEntryBytes = (long) CHANNEL_COUNT * ENTRY_BYTES;
    assertThat(readBytes - firstEntryBytes)
        .isLessThanOrEqualTo(6 << 20)
        .isLessThanOrEqualTo(Runtime.getRuntime().maxMemory() / 12 / subscriberCount);
  }

  @Override
  public List<LogEntry> readEntries(int channel, long afterPosition, int maxCount, int maxBytes) {
    List<LogEntry> entries = new ArrayList<>();
    while (entries.size() < maxCount && entries.size() * ENTRY_BYTES < maxBytes) {
      ChannelPosition end = new ChannelPosition(afterPosition + entries.size() + 1, 0, 0);
      entries.add(new LogEntry(Segment.createEmpty(channel), 1, end));
      readBytes += ENTRY_BYTES;
    }
    return entries;
  }

  @Override
  public Map<Integer, ChannelPosition> readChannelEnds() {
    Map<Integer, ChannelPosition> ends = new HashMap<>();
    for (int channel = 1; channel <= CHANNEL_COUNT; channel++) {
      ends.put(channel, new ChannelPosition(1_000_000, 0, 0));
    }
    return ends;
  }

  @Override
  public List<byte[]> readChunk(long payloadId, int index) {
    return List.of();
  }

  @Override
  public Map<Long, Integer> readChunkCounts(int officeId) {
    return Map.of();
  }
}
