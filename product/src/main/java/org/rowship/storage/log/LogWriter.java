package org.rowship.storage.log;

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
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message.Chunk;
import org.rowship.core.version.VersionVector;

/**
 * The log's only writer. It re-stamps segments, drops those that the office already has and commits
 * many at once. The {@link LogFlusher} makes them durable. Callers bound what they have queued.
 */
public final class LogWriter {
  private static final int MAX_COMMIT_BYTES = 1 << 20;
  private static final int MAX_VISIBILITY_POLL_MILLIS = 50;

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

  /** Commits more often for a while, because a caller waits for changes that pass this office. */
  public void expediteCommits() {
    timer.expediteCommits();
  }

  /** Runs {@code action} just before each commit, so that it can append as late as possible. */
  public void setBeforeCommit(Runnable action) {
    beforeCommit = action;
  }

  public void run(LogAppender appender) throws SQLException, InterruptedException {
    // The previous agent can have ended between a durable append and its flush.
    appender.flushCommits();
    for (int pollMillis = 0; ; ) {
      Request first = awaitRequest(pollMillis);
      boolean endsRound = timer.beginCommit();
      commitRequests(appender, drainRequests(first), endsRound);
      pollMillis = invisible.isEmpty() ? 0 : Math.min(pollMillis + 1, MAX_VISIBILITY_POLL_MILLIS);
    }
  }

  /** Runs one iteration of {@link #run} without waiting for a request or the commit time. */
  public void commitQueuedRequests(LogAppender appender) throws SQLException {
    commitRequests(appender, drainRequests(requests.poll()), true);
  }

  private void commitRequests(LogAppender appender, List<Request> taken, boolean endsRound)
      throws SQLException {
    List<Request> batch = new ArrayList<>();
    for (Request request : taken) {
      if (request.decodedIds() == null) {
        batch.add(request);
      } else {
        invisible.add(request, request.decodedIds());
      }
    }
    batch.addAll(
        invisible.takeVisible(
            invisible.hasTransactions() ? appender.readMvccSnapshot()::hasEnded : id -> false));
    writeChunks(appender, batch);
    timer.recordCommit(writeSegments(appender, batch), endsRound);
    if (endsRound) {
      log.endRound();
    }
    batch.forEach(request -> request.logged().complete(null));
    if (requests.isEmpty() && invisible.isEmpty()) {
      // The batch can include the request that was to start the commit of later changes.
      beforeCommit.run();
    }
  }

  /** While captured requests are held back, this waits only {@code pollMillis} and adds no more. */
  private @Nullable Request awaitRequest(int pollMillis) throws InterruptedException {
    if (!invisible.isEmpty()) {
      return requests.poll(pollMillis, TimeUnit.MILLISECONDS);
    }
    timer.awaitCommitTime();
    Request next = timer.hasIntermediateCommit() ? requests.poll() : requests.take();
    beforeCommit.run();
    return next;
  }

  private List<Request> drainRequests(@Nullable Request first) {
    List<Request> taken = new ArrayList<>();
    long byteCount = 0;
    for (Request next = first;
        next != null;
        next = byteCount < MAX_COMMIT_BYTES ? requests.poll() : null) {
      taken.add(next);
      byteCount += next.getByteCount();
    }
    timer.recordTaken(byteCount);
    return taken;
  }

  private static void writeChunks(LogAppender appender, List<Request> batch) throws SQLException {
    List<LogAppender.SourcedChunk> chunks = new ArrayList<>();
    for (Request request : batch) {
      for (Chunk chunk : request.chunks()) {
        chunks.add(new LogAppender.SourcedChunk(chunk, request.sourceId()));
      }
    }
    if (!chunks.isEmpty()) {
      appender.insertChunks(chunks);
    }
  }

  private List<LogEntry> writeSegments(LogAppender appender, List<Request> batch)
      throws SQLException {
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
        position += LogEntry.estimateStoredBytes(segment);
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
      appender.insertEntries(entries, captured.build());

      if (needsFlush) {
        appender.flushCommits();
      }
      applied.add(captured.build());
      log.publish(entries, logged.build());
    }
    return entries;
  }
}
