package org.rowship.replication.snapshot;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.MergeCosts;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.replication.exchange.ExchangeObserver;
import org.rowship.replication.exchange.ExchangeRefusedException;

/** The phase of one snapshot's merge. Thread-safe. */
final class MergeProgress implements ExchangeObserver {
  /** A delay has ended when it is no longer reported. */
  private static final Duration DELAY_LIFETIME = Duration.ofSeconds(3);

  private final IncomingSnapshot snapshot;
  private final LocalActivity activity;
  private final Stopwatch phaseTimer = Stopwatch.createStarted();
  private final Stopwatch sinceLoad = Stopwatch.createUnstarted();
  private final Stopwatch sinceFirstDelay = Stopwatch.createUnstarted();
  private final Stopwatch sinceDelay = Stopwatch.createStarted();
  private final List<String> phaseTimes = new ArrayList<>();
  private TransferProgress.Phase phase = TransferProgress.Phase.RECEIVING;

  /** How long this phase has waited. The work between two delays does not count. */
  private Duration delayedTime = Duration.ZERO;

  private long tableRowCount;
  private long mergedRowCount;
  private @Nullable String inPlaceReason;
  private @Nullable String delayCause;

  MergeProgress(IncomingSnapshot snapshot, LocalActivity activity) {
    this.snapshot = snapshot;
    this.activity = activity;
  }

  synchronized void setTableRowCount(long rowCount) {
    tableRowCount = rowCount;
  }

  synchronized void setMergedRowCount(long rowCount) {
    mergedRowCount = rowCount;
  }

  /** Starts an attempt. {@code reason} is null for an exchange. */
  synchronized void startAttempt(@Nullable String reason) {
    inPlaceReason = reason;
    delayCause = null;
    mergedRowCount = 0;
    phase = TransferProgress.Phase.RECEIVING;
    phaseTimes.clear();
    phaseTimer.reset().start();
    sinceLoad.reset();
  }

  synchronized MergeCosts getCosts() {
    SnapshotHeader header = snapshot.getHeader();
    return new MergeCosts(
        header.getExpectedRowCount(), header.getExpectedByteCount(), tableRowCount);
  }

  @Override
  public synchronized void startPhase(TransferProgress.Phase next) {
    phaseTimes.add(describePhase());
    delayCause = null;
    phase = next;
    phaseTimer.reset().start();
    if (!sinceLoad.isRunning()) {
      sinceLoad.start();
    }
  }

  @Override
  public synchronized void reportDelay(String cause) throws ExchangeRefusedException {
    if (delayCause == null) {
      sinceFirstDelay.reset().start();
      delayedTime = Duration.ZERO;
    } else {
      delayedTime = delayedTime.plus(Comparators.min(sinceDelay.elapsed(), DELAY_LIFETIME));
    }
    delayCause = cause;
    sinceDelay.reset().start();
    if (getCosts().isDelayTooLong(getSeconds(sinceFirstDelay), activity.getIdleSeconds())) {
      throw new ExchangeRefusedException(
          "nobody is writing, and an exchange would wait for " + cause);
    } else if (getCosts().isDelayAboveLimit(getSeconds(sinceFirstDelay))) {
      throw new ExchangeRefusedException(
          "an exchange has waited %s s for %s"
              .formatted(sinceFirstDelay.elapsed().toSeconds(), cause));
    }
  }

  /** See {@link ExchangeMaintenance#isMergeFinishing}. */
  synchronized boolean isFinishing() {
    return phase != TransferProgress.Phase.RECEIVING
        && (delayCause == null || getCosts().keepsPriority(delayedTime.toMillis() / 1000.0));
  }

  /** Returns the path and the duration of each phase of the last attempt, for the log. */
  synchronized String describeAttempt() {
    return (inPlaceReason == null ? "by a table exchange" : "in place, because " + inPlaceReason)
        + " ("
        + String.join(", ", phaseTimes)
        + ", "
        + describePhase()
        + ")";
  }

  synchronized TransferProgress toTransferProgress() {
    MergeCosts costs = getCosts();
    double laterSeconds =
        inPlaceReason == null
            ? Math.max(0, costs.estimateFinishSeconds() - getSeconds(sinceLoad))
            : mergedRowCount == 0 ? costs.estimateInPlaceSeconds() : 0;
    return new TransferProgress(
        phase,
        costs.byteCount(),
        Math.min(costs.byteCount(), snapshot.getByteCount()),
        costs.snapshotRowCount(),
        mergedRowCount,
        laterSeconds,
        inPlaceReason,
        sinceDelay.elapsed().compareTo(DELAY_LIFETIME) < 0 ? delayCause : null);
  }

  private String describePhase() {
    return phase.getLabel() + " " + phaseTimer.elapsed().toMillis() + " ms";
  }

  private static double getSeconds(Stopwatch stopwatch) {
    return stopwatch.elapsed().toMillis() / 1000.0;
  }
}
