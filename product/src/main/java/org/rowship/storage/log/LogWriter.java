package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.Encoder;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message.Chunk;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.MvccSnapshot;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;

/**
 * The log's only writer. It re-stamps segments, drops those that the office already has and commits
 * many at once. The {@link LogFlusher} makes them durable. Callers bound what they have queued.
 */
public final class LogWriter {
  private static final int MAX_COMMIT_BYTES = 1 << 20;
  private static final int MAX_VISIBILITY_POLL_MILLIS = 50;

  private static final String APPEND =
      """
      WITH captured AS (INSERT INTO rowship.knowledge SELECT 'applied', k FROM (SELECT ?::bytea) v (k) WHERE k IS NOT NULL)
      INSERT INTO rowship.segment (position, row_total, byte_total, parcel_id, lane, source, encoded)
      SELECT unnest(?), unnest(?), unnest(?), unnest(?), unnest(?), unnest(?), unnest(?)
      """;

  private record Request(
      int sourceId,
      List<Chunk> chunks,
      List<Segment> segments,
      boolean needsFlush,
      @Nullable List<Integer> decodedIds,
      CompletableFuture<Void> logged) {
    long getByteCount() {
      long byteCount = 0;
      for (Chunk chunk : chunks) {
        byteCount += chunk.bytes().length;
      }
      for (Segment segment : segments) {
        byteCount += segment.block().length;
      }
      return byteCount;
    }
  }

  private final int officeId;
  private final SegmentLog log;
  private final AppliedVersionVector applied;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final CommitTimer timer;
  private final VisibilityQueue<Request> invisible = new VisibilityQueue<>();
  private final List<Integer> decodedIds = new ArrayList<>();
  private volatile Runnable beforeCommit = () -> {};
  private long position;

  public LogWriter(int officeId, SegmentLog log, AppliedVersionVector applied, CommitTimer timer) {
    this.timer = timer;
    this.officeId = officeId;
    this.log = log;
    this.applied = applied;
    position =
        log.getChannelEnds().values().stream().mapToLong(ChannelPosition::position).max().orElse(0);
  }

  /**
   * Queues chunks and then segments. A source's segments stay in order, and futures complete on the
   * writer's thread.
   *
   * @param sourceId the peer that sent them, or this office for what it has captured
   */
  public CompletableFuture<Void> append(int sourceId, List<Chunk> chunks, List<Segment> segments) {
    synchronized (decodedIds) {
      List<Integer> awaitedIds = null;
      if (sourceId == officeId && (chunks.isEmpty() || !segments.isEmpty())) {
        awaitedIds = List.copyOf(decodedIds);
        decodedIds.clear();
      }
      return queueRequest(
          new Request(sourceId, chunks, segments, false, awaitedIds, new CompletableFuture<>()));
    }
  }

  /** Holds back this office's later segments until the decoded transaction is visible. */
  public void requireVisible(int transactionId) {
    synchronized (decodedIds) {
      decodedIds.add(transactionId);
    }
  }

  /**
   * Appends a segment that no source could deliver again, so it is flushed before it is shipped.
   */
  public CompletableFuture<Void> appendDurably(int sourceId, Segment segment) {
    return queueRequest(
        new Request(sourceId, List.of(), List.of(segment), true, null, new CompletableFuture<>()));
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
    for (int pollMillis = 0; ; ) {
      List<Request> batch = new ArrayList<>();
      for (Request request : takeRequests(pollMillis)) {
        if (request.decodedIds() == null) {
          batch.add(request);
        } else {
          invisible.add(request, request.decodedIds());
        }
      }
      batch.addAll(
          invisible.takeVisible(
              invisible.hasTransactions() ? MvccSnapshot.read(connection)::hasEnded : id -> false));
      pollMillis = invisible.isEmpty() ? 0 : Math.min(pollMillis + 1, MAX_VISIBILITY_POLL_MILLIS);
      writeChunks(connection, batch);
      writeSegments(connection, batch);
      batch.forEach(request -> request.logged().complete(null));
      if (requests.isEmpty() && invisible.isEmpty()) {
        // The batch can include the request that was to start the commit of later changes.
        beforeCommit.run();
      }
    }
  }

  /** While captured requests are held back, this waits only {@code pollMillis} and adds no more. */
  private List<Request> takeRequests(int pollMillis) throws InterruptedException {
    List<Request> taken = new ArrayList<>();
    Request next;
    if (invisible.isEmpty()) {
      timer.awaitCommitTime();
      next = requests.take();
      beforeCommit.run();
    } else {
      next = requests.poll(pollMillis, TimeUnit.MILLISECONDS);
    }
    timer.reset();
    long byteCount = 0;
    for (; next != null; next = byteCount < MAX_COMMIT_BYTES ? requests.poll() : null) {
      taken.add(next);
      byteCount += next.getByteCount();
    }
    timer.recordTaken(byteCount);
    return taken;
  }

  private static void writeChunks(Connection connection, List<Request> batch) throws SQLException {
    int chunkCount = batch.stream().mapToInt(request -> request.chunks().size()).sum();
    if (chunkCount == 0) {
      return;
    }
    BinaryArray payloadIds = new BinaryArray(WireType.INT8, chunkCount);
    BinaryArray indexes = new BinaryArray(WireType.INT4, chunkCount);
    BinaryArray sources = new BinaryArray(WireType.INT4, chunkCount);
    int maxBytes = Math.toIntExact(batch.stream().mapToLong(Request::getByteCount).sum());
    BinaryArray bytes = new BinaryArray(WireType.BYTEA, chunkCount, maxBytes);
    for (Request request : batch) {
      for (Chunk chunk : request.chunks()) {
        payloadIds.addNumber(chunk.payloadId());
        indexes.addNumber(chunk.index());
        sources.addNumber(request.sourceId());
        bytes.addBytes(chunk.bytes());
      }
    }
    Sql.update(
        connection,
        "INSERT INTO rowship.part (parcel_id, part_index, source, bytes) SELECT unnest(?), unnest(?), unnest(?), unnest(?) ON CONFLICT DO NOTHING",
        payloadIds,
        indexes,
        sources,
        bytes);
  }

  private void writeSegments(Connection connection, List<Request> batch) throws SQLException {
    VersionVector.Builder logged = log.getLogged().toBuilder();
    VersionVector.Builder captured = new VersionVector.Builder();
    Map<Integer, ChannelPosition> ends = new HashMap<>(log.getChannelEnds());
    List<LogEntry> entries = new ArrayList<>();
    boolean needsFlush = false;
    for (Request request : batch) {
      for (Segment segment : request.segments()) {
        if (logged.getCounters(segment.origin()).containsAll(segment.counters())) {
          continue;
        }
        logged.add(segment.origin(), segment.counters());
        if (request.sourceId() == officeId) {
          captured.add(segment.origin(), segment.counters());
        }
        position += LogEntry.OVERHEAD_BYTES + segment.getPayloadBytes();
        ChannelPosition start = ends.getOrDefault(segment.getChannel(), ChannelPosition.START);
        ChannelPosition end =
            new ChannelPosition(
                position,
                start.rowTotal() + segment.rowCount(),
                start.byteTotal() + segment.getPayloadBytes());
        needsFlush |= request.needsFlush();
        ends.put(segment.getChannel(), end);
        entries.add(new LogEntry(segment, request.sourceId(), end));
      }
    }
    if (!entries.isEmpty()) {
      timer.recordCommit(entries.stream().mapToLong(entry -> entry.segment().rowCount()).sum());
      insertEntries(connection, entries, captured.build());

      if (needsFlush) {
        LogFlusher.flushWal(connection);
      }
      applied.add(captured.build());
      log.publish(entries, logged.build());
    }
  }

  private static void insertEntries(
      Connection connection, List<LogEntry> entries, VersionVector captured) throws SQLException {
    BinaryArray positions = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray rowTotals = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray byteTotals = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray payloadIds = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray channels = new BinaryArray(WireType.INT4, entries.size());
    BinaryArray sources = new BinaryArray(WireType.INT4, entries.size());
    BinaryArray encoded = new BinaryArray(WireType.BYTEA, entries.size());
    for (LogEntry entry : entries) {
      Segment segment = entry.segment();
      positions.addNumber(entry.end().position());
      rowTotals.addNumber(entry.end().rowTotal());
      byteTotals.addNumber(entry.end().byteTotal());
      if (segment.chunkedPayload() == null) {
        payloadIds.addBytes(null);
      } else {
        payloadIds.addNumber(segment.chunkedPayload().id());
      }
      channels.addNumber(segment.getChannel());
      sources.addNumber(entry.sourceId());
      Encoder output = new Encoder(segment.block().length + 64);
      segment.encode(output);
      encoded.addBytes(output.toByteArray());
    }
    Sql.update(
        connection,
        APPEND,
        captured.isEmpty() ? null : VersionVectorStore.encode(captured),
        positions,
        rowTotals,
        byteTotals,
        payloadIds,
        channels,
        sources,
        encoded);
  }
}
