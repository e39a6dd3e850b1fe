package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.replication.exchange.ExchangeRefusedException;
import org.rowship.replication.exchange.ExchangeSource;
import org.rowship.replication.exchange.ShadowCleaner;
import org.rowship.replication.exchange.TableExchange;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.ChunkReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges one snapshot, by a table exchange where that is possible and better, and otherwise in
 * place.
 */
final class SnapshotMerger implements SnapshotTarget.RunningMerge {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotMerger.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A second attempt is enough after concurrent DDL. */
  private static final int MAX_EXCHANGE_FAILURE_COUNT = 2;

  private final SnapshotContext context;
  private final IncomingSnapshot snapshot;
  private final LocalActivity activity;
  private final ExchangeSource source;
  private final MergeProgress progress;
  private final SnapshotCommit inPlaceCommit;
  private @Nullable String inPlaceReason;
  private int exchangeFailureCount;
  private List<String> exchangedTables = List.of();
  private volatile @Nullable ChannelStatus failure;

  SnapshotMerger(
      SnapshotContext context, int peerId, IncomingSnapshot snapshot, LocalActivity activity) {
    this.context = context;
    this.snapshot = snapshot;
    this.activity = activity;
    source =
        new ExchangeSource(
            peerId,
            snapshot.getHeader().covered(),
            context.applied().get(),
            context.origin(),
            context.applied().hasRows()
                ? ExchangeSource.Kind.SNAPSHOT
                : ExchangeSource.Kind.FIRST_COPY);
    progress = new MergeProgress(snapshot, activity);
    inPlaceCommit =
        new SnapshotCommit(
            context,
            snapshot,
            source,
            transaction ->
                new InPlaceMerge(source)
                    .mergeSnapshot(transaction, createReader(transaction.getConnection())),
            false);
  }

  @Override
  public TransferProgress getProgress() {
    return progress.toTransferProgress();
  }

  @Override
  public @Nullable ChannelStatus getFailure() {
    return failure;
  }

  List<String> getExchangedTables() {
    return exchangedTables;
  }

  /**
   * Retries until the snapshot is merged. Returns false if its link has closed too early, or its
   * chunks are gone.
   */
  boolean mergeSnapshot() throws SQLException, InterruptedException {
    Instant startedAt = Instant.now();
    while (!snapshot.isAbandoned()) {
      try {
        if (inPlaceReason != null || !tryExchange()) {
          mergeInPlace();
        }
        LOG.info(
            "merged a snapshot from office {} in {} ms, {}",
            source.peerId(),
            Duration.between(startedAt, Instant.now()).toMillis(),
            progress.describeAttempt());
        return true;
      } catch (SQLException | MalformedDataException e) {
        // The sender deletes its own copy of a payload that has come back. The next offer resends
        // it.
        if (e instanceof MalformedDataException
            && context
                .log()
                .getStore()
                .readChunk(snapshot.getHeader().chunkedPayload().id(), 0)
                .isEmpty()) {
          return false;
        } else if (!snapshot.isAbandoned()) {
          String cause = "merging its snapshot failed: " + e;
          if (failure == null) {
            LOG.warn("office {}: {}; retrying", source.peerId(), cause);
          }
          failure = new ChannelStatus(source.peerId(), startedAt, cause);
          Thread.sleep(RETRY_DELAY.toMillis());
        }
      }
    }
    return false;
  }

  /** Returns false if it has set {@link #inPlaceReason}. */
  private boolean tryExchange() throws SQLException, InterruptedException {
    progress.startAttempt(null);
    // The size of wide rows shows only in the first chunks.
    snapshot.awaitChunk(0);
    try (Connection connection = context.database().connect(context.tasks())) {
      progress.setTableRowCount(SnapshotEstimator.estimateTableRowCount(connection));
      activity.sampleCounter(connection);
      inPlaceReason = progress.getCosts().findInPlaceReason(activity.getIdleSeconds());
      if (inPlaceReason == null) {
        exchangeTables(connection, createReader(connection));
      }
    } catch (ExchangeRefusedException e) {
      inPlaceReason = e.getMessage();
    }
    return inPlaceReason == null;
  }

  private void exchangeTables(Connection connection, SnapshotReader reader)
      throws SQLException, InterruptedException {
    try (TableExchange exchange =
        new TableExchange(
            context.database(), context.tasks(), connection, context.applied(), source, progress)) {
      for (List<Change> batch = reader.readBatch(); !batch.isEmpty(); batch = reader.readBatch()) {
        exchange.loadChanges(batch);
      }
      failure = null;
      exchangedTables =
          exchange.exchangeTables(
              step -> new SnapshotCommit(context, snapshot, source, step, true).runExclusively());
    } catch (SQLException e) {
      // An unknown table or schema version only means that its migration is still in transit.
      if (e instanceof ExchangeRefusedException
          || "42704".equals(e.getSQLState())
          || ++exchangeFailureCount < MAX_EXCHANGE_FAILURE_COUNT) {
        throw e;
      }
      throw new ExchangeRefusedException("the table exchange failed: " + e.getMessage());
    }
  }

  /** Its locks must not wait for the link, so it starts after the last chunk. */
  private void mergeInPlace() throws SQLException, InterruptedException {
    progress.startAttempt(inPlaceReason);
    context.pool().run(ShadowCleaner::tryDropShadows);
    snapshot.awaitChunk(Integer.MAX_VALUE);
    progress.startPhase(TransferProgress.Phase.MERGING_IN_PLACE);
    inPlaceCommit.runExclusively();
  }

  private SnapshotReader createReader(Connection connection) throws SQLException {
    return new SnapshotReader(
        new ChunkReader(
            context.log().getStore(),
            snapshot.getHeader().chunkedPayload().id(),
            snapshot::awaitChunk),
        context.migrations().admitMerge(connection),
        progress::setMergedRowCount);
  }
}
