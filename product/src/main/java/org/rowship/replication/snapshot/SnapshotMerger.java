package org.rowship.replication.snapshot;

import com.google.common.base.Stopwatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.RecoveredChanges;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.task.RetryDelay;
import org.rowship.platform.text.Units;
import org.rowship.replication.apply.ApplyDryRun;
import org.rowship.replication.apply.ApplyFailure;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.replication.apply.RetirementCheck;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.replication.exchange.ApplyPause;
import org.rowship.replication.exchange.DiskSpace;
import org.rowship.replication.exchange.ExchangeRefusedException;
import org.rowship.replication.exchange.ExchangeSource;
import org.rowship.replication.exchange.ShadowCleaner;
import org.rowship.replication.exchange.TableExchange;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.store.ComparisonRequests;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges one snapshot, by a table exchange where that is possible and better, and otherwise in
 * place.
 */
final class SnapshotMerger implements SnapshotTarget.RunningMerge {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotMerger.class);
  private static final String DISK_FULL = "53100";
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Shadows are kept for this long after the link has closed. */
  private static final Duration RESUME_TIMEOUT = Duration.ofMinutes(2);

  /** The disk space that a large in-place merge leaves to the applications. */
  private static final long MAX_RESERVED_BYTES = 256 << 20;

  private static final int MAX_EXCHANGE_FAILURE_COUNT = 2;

  private final SnapshotContext context;
  private final IncomingSnapshot snapshot;
  private final LocalActivity activity;
  private final ExchangeSource source;
  private final SnapshotSamples samples;
  private final MergeProgress progress;
  private final DroppedFiles droppedFiles;

  /** Set if the sender is a partial office with a surplus. */
  private final @Nullable RecoveredChanges recovered;

  /** Each attempt runs the same job, so that the applier continues its lock escalation. */
  private @Nullable SnapshotCommit inPlaceCommit;

  private final CollisionLocks collisionLocks = new CollisionLocks();
  private final RetryDelay retryDelay = new RetryDelay(RETRY_DELAY);
  private volatile @Nullable String inPlaceReason;
  private int exchangeFailureCount;
  private boolean lacksSpace;
  private List<String> exchangedTables = List.of();
  private volatile @Nullable ChannelStatus failure;
  private volatile boolean hasRejectedRow;

  /** Whether an in-place first copy can still index its tables after their load. */
  private volatile boolean mayUseShadows = true;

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
    samples = new SnapshotSamples(source.peerId(), source::isNew);
    progress = new MergeProgress(snapshot, activity);
    droppedFiles = new DroppedFiles(() -> progress.getCosts().estimateInPlaceDiskBytes());
    RecoveredChanges changes = new RecoveredChanges(snapshot.getHeader(), peerId, source.initial());
    recovered =
        context.route().get().getConfiguredTree().isPartial(peerId) && changes.hasSurplus()
            ? changes
            : null;
  }

  @Override
  public TransferProgress getProgress() {
    return progress.toTransferProgress();
  }

  @Override
  public @Nullable ChannelStatus getFailure() {
    return inPlaceReason == null && isFinishing() ? null : failure;
  }

  @Override
  public @Nullable ApplyDryRun createDryRun() {
    return hasRejectedRow
        ? new SnapshotDryRun(
            connection -> createReader(connection, Duration.ZERO), context.applied().get())
        : null;
  }

  boolean isFinishing() {
    return progress.isFinishing();
  }

  List<String> getExchangedTables() {
    return exchangedTables;
  }

  /**
   * Retries until the snapshot is merged. Returns false if its link has closed too early, or its
   * chunks are gone.
   */
  boolean mergeSnapshot(ApplyPause applyPause) throws SQLException, InterruptedException {
    Instant startedAt = Instant.now();
    while (!snapshot.isAbandoned()) {
      Stopwatch attemptTime = Stopwatch.createStarted();
      long catalogVersion = context.catalogs().get().getVersion();
      try {
        if (inPlaceReason != null || !tryExchange(applyPause)) {
          mergeInPlace();
        }
        LOG.info(
            "merged a snapshot from office {} in {} ms, {}",
            source.peerId(),
            Duration.between(startedAt, Instant.now()).toMillis(),
            progress.describeAttempt());
        snapshot.recordMerge();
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
          String cause =
              "merging its snapshot failed: "
                  + new ApplyFailure(ApplyFailure.Kind.OTHER, e).describeCause();
          mayUseShadows &=
              inPlaceReason == null
                  && !(e instanceof SQLException sql && ShadowConstraints.isCollision(sql));
          hasRejectedRow |= SqlStates.isRowRejection(e);
          if (failure == null) {
            LOG.warn("office {}: {}; retrying", source.peerId(), cause);
          }
          failure = new ChannelStatus(source.peerId(), startedAt, cause);
          progress.startAttempt(inPlaceReason);
          awaitRetry(retryDelay.recordFailure(attemptTime.elapsed()), catalogVersion);
        }
      }
    }
    return false;
  }

  /**
   * A migration since the attempt's start either caused its failure or may have ended it, so it
   * ends the delay and resets its growth.
   */
  private void awaitRetry(Duration delay, long catalogVersion) throws InterruptedException {
    Deadline deadline = Deadline.after(delay);
    do {
      snapshot.awaitAbandonment(RETRY_DELAY);
      if (context.catalogs().get().getVersion() != catalogVersion) {
        retryDelay.recordSuccess();
        return;
      }
    } while (!deadline.isExpired() && !snapshot.isAbandoned());
  }

  /** Returns false if it has set {@link #inPlaceReason}. */
  private boolean tryExchange(ApplyPause applyPause) throws SQLException, InterruptedException {
    progress.startAttempt(null);
    // The size of wide rows shows only in the first chunks.
    snapshot.awaitChunk(0, Duration.ZERO);
    progress.setTableRowCount(context.pool().call(SnapshotEstimator::estimateTableRowCount));
    context.pool().run(activity::sampleCounter);
    inPlaceReason = progress.getCosts().findInPlaceReason(activity.getIdleSeconds());
    if (source.isFirstCopy()
        && context
            .pool()
            .call(connection -> InPlaceMerge.hasTombstones(connection, context.catalogs().get()))) {
      inPlaceReason = "rows were set aside";
    } else if (recovered != null) {
      inPlaceReason = "it recovers rows from an office with a subscription";
    } else if (context.pool().call(this::mayHaveLateEdits)) {
      inPlaceReason = "it has changes of a retired office";
    }
    try {
      if (inPlaceReason == null) {
        context.pool().run(this::checkNoRepairs);
        exchangeTables(applyPause);
      }
    } catch (ExchangeRefusedException e) {
      inPlaceReason = e.getMessage();
    }
    return inPlaceReason == null;
  }

  private boolean mayHaveLateEdits(Connection connection) throws SQLException {
    return !source.isFirstCopy()
        && RetirementCheck.mayRejectChanges(
            connection,
            context.route().get().getConfiguredTree(),
            context.getOfficeId(),
            source.covered().subtract(source.initial()));
  }

  private void exchangeTables(ApplyPause applyPause) throws SQLException, InterruptedException {
    long catalogVersion = readCatalogVersion();
    SnapshotReader reader =
        context.pool().call(connection -> createReader(connection, RESUME_TIMEOUT));
    try {
      exchangedTables =
          context.exchangeTables(
              source, progress, applyPause, droppedFiles, reader::readBatch, this::commitExchange);
    } catch (ExchangeRefusedException e) {
      throw e;
    } catch (SQLException e) {
      // An unknown table or schema version only means that its migration is still in transit.
      if (SqlStates.hasState(e, SqlStates.UNDEFINED_OBJECT)
          || catalogVersion != readCatalogVersion()
          || (++exchangeFailureCount < MAX_EXCHANGE_FAILURE_COUNT
              && !DISK_FULL.equals(e.getSQLState()))) {
        throw e;
      }
      throw new ExchangeRefusedException("the table exchange failed: " + e.getMessage());
    }
  }

  private void commitExchange(TableExchange.Step step) throws SQLException, InterruptedException {
    TableExchange.Step checkedStep =
        transaction -> {
          checkNoRepairs(transaction.getConnection());
          step.run(transaction);
        };
    new SnapshotCommit(context, snapshot, source, source.covered(), samples, checkedStep, true)
        .runExclusively();
  }

  /** An exchange would replace the repaired rows, because the sender claims their IDs. */
  private void checkNoRepairs(Connection connection) throws SQLException {
    if (!ComparisonRequests.readRepairedChanges(connection, source.peerId()).isEmpty()) {
      throw new ExchangeRefusedException("its sender may lack rows that were repaired here");
    }
  }

  private long readCatalogVersion() throws SQLException {
    return context.pool().call(context.catalogs()::refresh).getVersion();
  }

  /** Writers must not wait for the link, so only a first copy starts before the last chunk. */
  private void mergeInPlace() throws SQLException, InterruptedException {
    progress.startAttempt(inPlaceReason);
    // The backends of an aborted exchange keep their locks for a moment.
    for (int attempt = 0;
        attempt < 10 && !context.pool().call(ShadowCleaner::tryDropShadows);
        attempt++) {
      Thread.sleep(100);
    }
    for (int index = 0; snapshot.awaitChunk(index, Duration.ZERO); index++) {
      if (source.isFirstCopy()
          && progress.getCosts().isMergeSlowerThanLink(snapshot.estimateSecondsLeft())) {
        break;
      }
    }
    context.pool().run(this::checkInPlaceSpace);
    if (!progress.getCosts().isSmall()) {
      context.pool().run(droppedFiles::reclaimSpace);
    }
    mayUseShadows = mayUseShadows && source.isFirstCopy() && canDropShadows();
    progress.startPhase(TransferProgress.Phase.MERGING_IN_PLACE);
    VersionVector addition =
        recovered == null
            ? source.covered()
            : SurplusReader.readAddition(context, snapshot.getHeader(), recovered);
    if (inPlaceCommit == null || !inPlaceCommit.addition().equals(addition)) {
      inPlaceCommit =
          new SnapshotCommit(
              context, snapshot, source, addition, samples, this::writeRowsInPlace, false);
    }
    inPlaceCommit.runExclusively();
  }

  private boolean canDropShadows() throws SQLException, InterruptedException {
    try {
      context.pool().run(ShadowCleaner::checkDrop);
      return true;
    } catch (ExchangeRefusedException e) {
      return false;
    }
  }

  /**
   * A rollback frees no space, and the vacuum after it needs WAL. Once there is space, an exchange
   * may fit too.
   */
  private void checkInPlaceSpace(Connection connection) throws SQLException {
    long requiredBytes = progress.getCosts().estimateInPlaceDiskBytes();
    DiskSpace space = DiskSpace.ofReplicatedTables(connection);
    long freeBytes = space.readFreeTableBytes();
    if (freeBytes < requiredBytes) {
      lacksSpace = true;
      throw new SQLException(
          "it needs %s of disk space, and %s are free"
                  .formatted(Units.formatBytes(requiredBytes), Units.formatBytes(freeBytes))
              + space.describeBudget(),
          DISK_FULL);
    } else if (lacksSpace) {
      lacksSpace = false;
      inPlaceReason = null;
      throw new RetryException("it has waited for disk space");
    }
  }

  private void writeRowsInPlace(ApplyTransaction transaction)
      throws SQLException, InterruptedException {
    Connection connection = transaction.getConnection();
    SnapshotReader reader = createReader(connection, Duration.ZERO);
    boolean checksLateEdits = mayHaveLateEdits(connection);
    DiskSpace space = DiskSpace.ofReplicatedTables(connection);
    long reservedBytes =
        Math.min(MAX_RESERVED_BYTES, 10 * snapshot.getHeader().getExpectedByteCount());
    boolean usesShadows = mayUseShadows && !hasRejectedRow && !ShadowCleaner.hasShadows(connection);
    TableExchange.BatchSource batches =
        usesShadows ? droppedFiles.trackWrites(reader::readBatch) : reader::readBatch;
    new InPlaceMerge(source, usesShadows, collisionLocks)
        .mergeSnapshot(
            transaction,
            () -> {
              space.refresh(context.pool());
              if (space.readFreeBytes() < reservedBytes) {
                throw new SQLException(
                    "less than "
                        + Units.formatBytes(reservedBytes)
                        + " of disk space are free"
                        + space.describeBudget(),
                    DISK_FULL);
              }
              List<Change> batch = batches.readBatch();
              if (checksLateEdits) {
                RetirementCheck.checkChanges(
                    transaction, SnapshotDryRun.findWinners(batch, source.initial()));
              }
              return batch;
            });
  }

  private SnapshotReader createReader(Connection connection, Duration resumeTimeout)
      throws SQLException {
    UnaryOperator<List<Change>> conversion = context.migrations().admitMerge(connection);
    return new SnapshotReader(
        new ChunkReader(
            context.log().getStore(),
            snapshot.getHeader().chunkedPayload().id(),
            index -> snapshot.awaitChunk(index, resumeTimeout)),
        block -> {
          samples.recordChanges(block);
          return conversion.apply(block);
        },
        progress::setMergedRowCount);
  }
}
