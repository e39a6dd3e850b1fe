package org.rowship.log;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.rowship.core.codec.Encoder;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.LanePosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message.Part;
import org.rowship.database.BinaryArray;
import org.rowship.database.Sql;
import org.rowship.database.WireType;

/**
 * The log's only writer. It re-stamps segments, drops those that the office already has and commits
 * many at once. The {@link LogFlusher} makes them durable. Callers bound what they have queued.
 */
public final class LogWriter {
  private static final int MAX_COMMIT_BYTES = 1 << 20;

  private static final String APPEND =
      """
      WITH sealed AS (INSERT INTO rowship.knowledge SELECT 'applied', k FROM (SELECT ?::bytea) v (k) WHERE k IS NOT NULL)
      INSERT INTO rowship.segment (position, row_total, byte_total, parcel_id, lane, source, encoded)
      SELECT unnest(?), unnest(?), unnest(?), unnest(?), unnest(?), unnest(?), unnest(?)
      """;

  private record Request(
      int sourceId,
      List<Part> parts,
      List<Segment> segments,
      boolean needsFlush,
      CompletableFuture<Void> logged) {
    long getByteCount() {
      long byteCount = 0;
      for (Part part : parts) {
        byteCount += part.bytes().length;
      }
      for (Segment segment : segments) {
        byteCount += segment.block().length;
      }
      return byteCount;
    }
  }

  private final int officeId;
  private final SegmentLog log;
  private final AppliedKnowledge applied;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final CommitTimer timer;
  private volatile Runnable beforeCommit = () -> {};
  private long position;

  public LogWriter(int officeId, SegmentLog log, AppliedKnowledge applied, CommitTimer timer) {
    this.timer = timer;
    this.officeId = officeId;
    this.log = log;
    this.applied = applied;
    position =
        log.getLaneEnds().values().stream().mapToLong(LanePosition::position).max().orElse(0);
  }

  /**
   * Queues parts and then segments. Futures complete in order, on the writer's thread.
   *
   * @param sourceId the peer that sent them, or this office for what it has sealed
   */
  public CompletableFuture<Void> append(int sourceId, List<Part> parts, List<Segment> segments) {
    return queueRequest(new Request(sourceId, parts, segments, false, new CompletableFuture<>()));
  }

  /**
   * Appends a segment that no source could deliver again, so it is flushed before it is shipped.
   */
  public CompletableFuture<Void> appendDurably(int sourceId, Segment segment) {
    return queueRequest(
        new Request(sourceId, List.of(), List.of(segment), true, new CompletableFuture<>()));
  }

  private CompletableFuture<Void> queueRequest(Request request) {
    requests.add(request);
    timer.recordQueued(request.sourceId(), request.getByteCount());
    return request.logged();
  }

  /** Runs {@code action} just before each commit, so that it can append as late as possible. */
  public void setBeforeCommit(Runnable action) {
    beforeCommit = action;
  }

  public void run(Connection connection) throws SQLException, InterruptedException {
    // The previous agent can have ended between a durable append and its flush.
    LogFlusher.flushWal(connection);
    Sql.execute(connection, "SET synchronous_commit = off");
    while (true) {
      timer.awaitCommitTime();
      List<Request> batch = new ArrayList<>(List.of(requests.take()));
      long byteCount = batch.get(0).getByteCount();
      beforeCommit.run();
      timer.reset();
      for (Request next; byteCount < MAX_COMMIT_BYTES && (next = requests.poll()) != null; ) {
        batch.add(next);
        byteCount += next.getByteCount();
      }
      timer.recordTaken(byteCount);
      writeParts(connection, batch);
      writeSegments(connection, batch);
      batch.forEach(request -> request.logged().complete(null));
      if (requests.isEmpty()) {
        // The batch can include the request that was to start the commit of later changes.
        beforeCommit.run();
      }
    }
  }

  private static void writeParts(Connection connection, List<Request> batch) throws SQLException {
    int partCount = batch.stream().mapToInt(request -> request.parts().size()).sum();
    if (partCount == 0) {
      return;
    }
    BinaryArray parcelIds = new BinaryArray(WireType.INT8, partCount);
    BinaryArray indexes = new BinaryArray(WireType.INT4, partCount);
    BinaryArray sources = new BinaryArray(WireType.INT4, partCount);
    int maxBytes = Math.toIntExact(batch.stream().mapToLong(Request::getByteCount).sum());
    BinaryArray bytes = new BinaryArray(WireType.BYTEA, partCount, maxBytes);
    for (Request request : batch) {
      for (Part part : request.parts()) {
        parcelIds.addNumber(part.parcelId());
        indexes.addNumber(part.index());
        sources.addNumber(request.sourceId());
        bytes.addBytes(part.bytes());
      }
    }
    Sql.update(
        connection,
        "INSERT INTO rowship.part (parcel_id, part_index, source, bytes) SELECT unnest(?), unnest(?), unnest(?), unnest(?) ON CONFLICT DO NOTHING",
        parcelIds,
        indexes,
        sources,
        bytes);
  }

  private void writeSegments(Connection connection, List<Request> batch) throws SQLException {
    Knowledge.Builder logged = log.getLogged().toBuilder();
    Knowledge.Builder sealed = new Knowledge.Builder();
    Map<Integer, LanePosition> ends = new HashMap<>(log.getLaneEnds());
    List<LogEntry> entries = new ArrayList<>();
    boolean needsFlush = false;
    for (Request request : batch) {
      for (Segment segment : request.segments()) {
        if (logged.getCounters(segment.origin()).containsAll(segment.counters())) {
          continue;
        }
        logged.add(segment.origin(), segment.counters());
        if (request.sourceId() == officeId) {
          sealed.add(segment.origin(), segment.counters());
        }
        position += LogEntry.OVERHEAD_BYTES + segment.getPayloadBytes();
        LanePosition start = ends.getOrDefault(segment.getLane(), LanePosition.START);
        LanePosition end =
            new LanePosition(
                position,
                start.rowTotal() + segment.rowCount(),
                start.byteTotal() + segment.getPayloadBytes());
        needsFlush |= request.needsFlush();
        ends.put(segment.getLane(), end);
        entries.add(new LogEntry(segment, request.sourceId(), end));
      }
    }
    if (!entries.isEmpty()) {
      timer.recordCommit();
      insertEntries(connection, entries, sealed.build());

      if (needsFlush) {
        LogFlusher.flushWal(connection);
      }
      applied.add(sealed.build());
      log.publish(entries, logged.build());
    }
  }

  private static void insertEntries(Connection connection, List<LogEntry> entries, Knowledge sealed)
      throws SQLException {
    BinaryArray positions = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray rowTotals = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray byteTotals = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray parcelIds = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray lanes = new BinaryArray(WireType.INT4, entries.size());
    BinaryArray sources = new BinaryArray(WireType.INT4, entries.size());
    BinaryArray encoded = new BinaryArray(WireType.BYTEA, entries.size());
    for (LogEntry entry : entries) {
      Segment segment = entry.segment();
      positions.addNumber(entry.end().position());
      rowTotals.addNumber(entry.end().rowTotal());
      byteTotals.addNumber(entry.end().byteTotal());
      if (segment.parcel() == null) {
        parcelIds.addBytes(null);
      } else {
        parcelIds.addNumber(segment.parcel().id());
      }
      lanes.addNumber(segment.getLane());
      sources.addNumber(entry.sourceId());
      Encoder output = new Encoder(segment.block().length + 64);
      segment.encode(output);
      encoded.addBytes(output.toByteArray());
    }
    Sql.update(
        connection,
        APPEND,
        sealed.isEmpty() ? null : KnowledgeStore.encode(sealed),
        positions,
        rowTotals,
        byteTotals,
        parcelIds,
        lanes,
        sources,
        encoded);
  }
}
