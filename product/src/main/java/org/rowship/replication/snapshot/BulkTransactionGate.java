package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.MergeCosts;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.Pipeline;
import org.rowship.replication.apply.ApplyJob;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.replication.apply.SegmentGate;
import org.rowship.replication.exchange.ApplyPause;
import org.rowship.replication.exchange.ExchangeObserver;
import org.rowship.replication.exchange.ExchangeRefusedException;
import org.rowship.replication.exchange.ExchangeSource;
import org.rowship.replication.exchange.TableExchange;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.store.Arrival;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a transaction that changes much of its tables by a table exchange, while its channel
 * waits. If anything prevents or delays that, the applier gets the transaction as usual.
 */
public final class BulkTransactionGate implements SegmentGate {
  private static final Logger LOG = LoggerFactory.getLogger(BulkTransactionGate.class);

  /** Longer than dropping the shadows of an earlier exchange, and shorter than a running one. */
  private static final Duration BUSY_TIMEOUT = Duration.ofSeconds(2);

  private static final ExchangeObserver REFUSE_DELAY =
      cause -> {
        throw new ExchangeRefusedException("an exchange would wait for " + cause);
      };

  private final SnapshotContext context;
  private final ExchangeMaintenance maintenance;

  /** By channel. Only the scheduler's thread uses the map. */
  private final Map<Integer, Attempt> attempts = new HashMap<>();

  private record Attempt(ChunkedPayload payload, AtomicBoolean hasEnded) {}

  private record Commit(ExchangeSource source, TableExchange.Step step) implements ApplyJob {
    @Override
    public VersionVector getVersionVector() {
      return source.covered();
    }

    @Override
    public boolean managesLocks() {
      return true;
    }

    @Override
    public Arrival getArrival(Change change) {
      return source.getArrival(change);
    }

    @Override
    public void apply(ApplyTransaction transaction) throws SQLException, InterruptedException {
      step.run(transaction);
    }
  }

  /** It must be the applier's last gate, since it acts on a segment as soon as it is asked. */
  public BulkTransactionGate(SnapshotContext context, ExchangeMaintenance maintenance) {
    this.context = context;
    this.maintenance = maintenance;
  }

  @Override
  public @Nullable String findWaitCause(Segment next, VersionVector applied) {
    ChunkedPayload payload = next.chunkedPayload();
    if (payload == null || next.rowCount() < Segment.MIN_EXCHANGED_ROW_COUNT) {
      return null;
    }
    Attempt attempt = attempts.get(next.getChannel());
    if (attempt == null || !attempt.payload.equals(payload)) {
      Attempt started = new Attempt(payload, new AtomicBoolean());
      attempts.put(next.getChannel(), started);
      context
          .tasks()
          .start(
              "transaction-exchange",
              () -> {
                tryExchange(next, payload);
                started.hasEnded.set(true);
              });
      attempt = started;
    }
    return attempt.hasEnded.get() ? null : SegmentGate.APPLYING;
  }

  /** Waits until the channel's earlier segments have committed. */
  private void tryExchange(Segment segment, ChunkedPayload payload)
      throws SQLException, InterruptedException {
    int channel = segment.getChannel();
    while (!segment.isCoveredBy(context.applied().get())) {
      LogEntry first =
          new ChannelCursor(
                  context.log(),
                  channel,
                  context.marks().get(context.getOfficeId()).getPosition(channel))
              .peek();
      if (first != null && payload.equals(first.segment().chunkedPayload())) {
        maintenance.runMerge(
            BUSY_TIMEOUT,
            () -> true,
            applyPause -> {
              try {
                return exchangeTables(first, payload, applyPause);
              } catch (SQLException | MalformedDataException e) {
                LOG.info(
                    "a transaction of {} changes is applied in place: {}",
                    segment.rowCount(),
                    e.getMessage());
                return List.of();
              }
            });
        return;
      }
      Thread.sleep(20);
    }
  }

  private List<String> exchangeTables(LogEntry entry, ChunkedPayload payload, ApplyPause applyPause)
      throws SQLException, InterruptedException {
    Segment segment = entry.segment();
    VersionVector own = VersionVector.of(segment.origin(), segment.counters());
    ExchangeSource source =
        new ExchangeSource(
            entry.sourceId(),
            own,
            context.applied().get(),
            context.origin(),
            ExchangeSource.Kind.TRANSACTION);
    if (source.initial().containsAll(own)
        || !segment.dependencyVector().isCoveredBy(source.initial())) {
      throw new ExchangeRefusedException(
          "it depends on changes in transit, or a snapshot has covered it");
    }
    ChunkReader chunks = new ChunkReader(context.log().getStore(), payload);
    List<String> tableNames =
        context.exchangeTables(
            source,
            REFUSE_DELAY,
            applyPause,
            new DroppedFiles(
                new MergeCosts(segment.rowCount(), payload.byteCount(), 0)
                    ::estimateInPlaceDiskBytes),
            () -> readBatch(chunks, source),
            step -> Pipeline.getResult(context.applier().runExclusively(new Commit(source, step))));
    LOG.info("applied a transaction of {} changes by a table exchange", segment.rowCount());
    return tableNames;
  }

  private List<Change> readBatch(ChunkReader chunks, ExchangeSource source) throws SQLException {
    List<Change> batch = new ArrayList<>();
    while (Change.sumByteCounts(batch) < SnapshotReader.BATCH_BYTES && chunks.hasNextBlock()) {
      batch.addAll(chunks.readBlock());
    }
    if (Change.containsMigration(batch)
        || batch.stream()
            .anyMatch(
                change ->
                    source.covered().contains(change.base())
                        // A demoted change has no base that would reveal a repeated key.
                        || change.stamp().version() == 0
                        || source.initial().contains(change.id()))) {
      throw new ExchangeRefusedException(
          "it is a migration or demoted, changes a row twice or is partly applied");
    } else if (!context.catalogs().get().getWriterRule().findViolations(batch).isEmpty()) {
      throw new ExchangeRefusedException("it violates a list of writers");
    }
    return batch;
  }
}
