package org.rowship.simulation;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rowship.core.change.Change;
import org.rowship.core.codec.Encoder;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.MvccSnapshot;
import org.rowship.replication.snapshot.SnapshotStore;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogAppender;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentStore;

/**
 * The tables of segments, chunks and stored snapshots. {@link StorageContract} compares it with
 * PostgreSQL.
 */
record FakeLogStorage(FakeDatabase database) implements SegmentStore, LogAppender, SnapshotStore {
  /** Far below the production size, so that a few rows need several chunks. */
  private static final int CHUNK_BYTES = 48;

  /** Returns {@code block} in the format that {@code ChunkReader} reads. */
  static List<Message.Chunk> splitBlock(long payloadId, byte[] block) {
    List<Message.Chunk> chunks = new ArrayList<>();
    for (List<Byte> bytes :
        Lists.partition(
            Bytes.asList(Bytes.concat(Ints.toByteArray(block.length), block)), CHUNK_BYTES)) {
      chunks.add(new Message.Chunk(payloadId, chunks.size(), Bytes.toArray(bytes)));
    }
    return chunks;
  }

  @Override
  public List<LogEntry> readEntries(int channel, long afterPosition, int maxCount, int maxBytes) {
    List<LogEntry> entries = new ArrayList<>();
    Encoder encoded = new Encoder();
    for (LogEntry entry : database.visible.entries.tailMap(afterPosition, false).values()) {
      if (entry.segment().getChannel() == channel
          && entries.size() < maxCount
          && encoded.getSize() < maxBytes) {
        entries.add(entry);
        entry.segment().encode(encoded);
      }
    }
    return entries;
  }

  List<Change> readLoggedChanges(VersionVector ids) throws SQLException {
    List<Change> changes = new ArrayList<>();
    for (LogEntry entry : database.visible.entries.values()) {
      if (!ids.intersect(entry.segment().getVersionVector()).isEmpty()) {
        ChunkReader.forEachBlock(this, entry.segment(), changes::addAll);
      }
    }
    changes.removeIf(change -> !ids.contains(change.id()));
    return changes;
  }

  @Override
  public Map<Integer, ChannelPosition> readChannelEnds() {
    Map<Integer, ChannelPosition> ends = new TreeMap<>();
    database
        .visible
        .entries
        .values()
        .forEach(entry -> ends.put(entry.segment().getChannel(), entry.end()));
    return ends;
  }

  @Override
  public List<byte[]> readChunk(long payloadId, int index) {
    LogAppender.SourcedChunk stored =
        database.visible.chunks.getOrDefault(payloadId, new TreeMap<>()).get(index);
    return stored == null ? List.of() : List.of(stored.chunk().bytes());
  }

  @Override
  public Map<Long, Integer> readChunkCounts(int officeId) {
    Map<Long, Integer> counts = new TreeMap<>();
    database.visible.chunks.forEach(
        (payloadId, payload) -> {
          if (payload.containsKey(0) && payload.get(0).sourceId() != officeId) {
            counts.put(payloadId, payload.lastKey() + 1);
          }
        });
    for (LogEntry entry : database.visible.entries.values()) {
      if (entry.segment().chunkedPayload() != null) {
        counts.remove(entry.segment().chunkedPayload().id());
      }
    }
    return counts;
  }

  @Override
  public void insertChunks(List<LogAppender.SourcedChunk> chunks) {
    database.commitAsynchronously(
        disk -> {
          for (LogAppender.SourcedChunk sourced : chunks) {
            disk.chunks
                .computeIfAbsent(sourced.chunk().payloadId(), id -> new TreeMap<>())
                .putIfAbsent(sourced.chunk().index(), sourced);
          }
        });
  }

  @Override
  public void insertEntries(List<LogEntry> entries, VersionVector captured) {
    database.commitAsynchronously(
        disk -> {
          entries.forEach(entry -> disk.entries.put(entry.end().position(), entry));
          disk.applied = disk.applied.union(captured);
        });
  }

  @Override
  public void flushCommits() {
    database.flushCommits();
  }

  @Override
  public MvccSnapshot readMvccSnapshot() {
    return database.readMvccSnapshot();
  }

  @Override
  public Map<Integer, SnapshotHeader> readHeaders() {
    return new TreeMap<>(database.visible.snapshotHeaders);
  }

  @Override
  public void assignSnapshot(int officeId, SnapshotHeader header) {
    database.commitAsynchronously(
        disk -> deleteUnusedChunks(disk, disk.snapshotHeaders.put(officeId, header)));
  }

  @Override
  public void deleteEntry(int officeId) {
    database.commitAsynchronously(
        disk -> deleteUnusedChunks(disk, disk.snapshotHeaders.remove(officeId)));
  }

  private static void deleteUnusedChunks(Disk disk, SnapshotHeader removed) {
    if (removed != null
        && disk.snapshotHeaders.values().stream()
            .noneMatch(header -> header.chunkedPayload().id() == removed.chunkedPayload().id())) {
      disk.chunks.remove(removed.chunkedPayload().id());
    }
  }
}
