package org.rowship.coordination.token;

import com.google.common.base.Ticker;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.rowship.core.token.ContinuityProof;
import org.rowship.core.token.LinkPeers;
import org.rowship.core.token.OwnChangeReport;
import org.rowship.core.token.RecoveryProgress;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.token.ResumptionState;
import org.rowship.core.token.TokenMessage.Watermark;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.progress.OfficeProgress;

/** Tells the database's guard which tokens are usable after a database start. */
public final class Suspension {
  private final ContinuityProof continuity;
  private final OfficeProgress office;
  private final Set<Watermark> storedWatermarks = new HashSet<>();
  private final long sessionId;
  private final SettledMoves settledMoves;
  private final RecoveryCheck recoveryCheck;
  private volatile List<Integer> pendingIds = List.of();
  private List<Integer> storedPendingIds = List.of(0);
  private volatile ResumptionState state;
  private boolean isRetirementStored;

  /**
   * @param reportRequester asks an office for the result of its {@link #createReport}
   * @param sessionId differs for each session of the agent
   */
  public Suspension(
      ResumptionStore store,
      OfficeProgress office,
      ContinuityProof continuity,
      IntFunction<CompletableFuture<RecoveryReport>> reportRequester,
      Ticker ticker,
      long sessionId)
      throws SQLException {
    this.office = office;
    this.continuity = continuity;
    this.sessionId = sessionId;
    store.deleteEarlierStates();
    settledMoves = new SettledMoves(store, office);
    state = store.readState();
    recoveryCheck = new RecoveryCheck(office, reportRequester, this::createReport, ticker);
  }

  public boolean isSuspended() {
    return state == ResumptionState.SUSPENDED;
  }

  ResumptionState getState() {
    return state;
  }

  public boolean isCaughtUp() {
    return state == ResumptionState.CAUGHT_UP;
  }

  /** Returns the offices that this office must catch up with before it resumes its tokens. */
  List<Integer> getPendingIds() {
    return isSuspended() ? pendingIds : List.of();
  }

  OwnChangeReport getOwnChangeReport() {
    return recoveryCheck.getOwnChangeReport();
  }

  /** The version vector is read last, so that it includes all that a resumption has recovered. */
  public RecoveryReport createReport() {
    LinkPeers links = office.getLinkPeers();
    ResumptionState current = state;
    return new RecoveryReport(
        sessionId,
        current == ResumptionState.CAUGHT_UP,
        settledMoves.getInitialIds(),
        office.getSeenVersionVector(),
        links,
        // A fence's answer has the head office's changes. A promoted office can still be fenced.
        current.hasOwnChanges() || (current == ResumptionState.FENCED && !office.isHeadOffice()));
  }

  /** Resumes the tokens once no office is pending, and notices {@code office vouch}. */
  public void updateState(ResumptionStore store, List<Watermark> watermarks) throws SQLException {
    continuity.recordState(state);
    if (isCaughtUp()) {
      settledMoves.storeMoves(store);
      return;
    }
    for (Watermark watermark : watermarks) {
      if (storedWatermarks.add(watermark)) {
        store.writeWatermark(watermark);
      }
    }
    // The log can have the last copy of a recovered change, which no report then states.
    VersionVector ownLogged = office.getLoggedVersionVector().filterOffice(office.getOfficeId());
    if (office.hasRows() && office.getAppliedVersionVector().containsAll(ownLogged)) {
      storeProgress(store);
    }
    state = store.readState();
    continuity.recordState(state);
  }

  private void storeProgress(ResumptionStore store) throws SQLException {
    ResumptionState proven =
        continuity.getProvenState(office.getOfficeId(), office.getAppliedVersionVector());
    RecoveryProgress progress = recoveryCheck.readProgress(store);
    pendingIds = proven.hasOwnChanges() ? List.of() : progress.pendingIds();
    if (progress.isCaughtUp() || proven == ResumptionState.CAUGHT_UP) {
      store.writeCaughtUp();
    } else if (!pendingIds.equals(storedPendingIds)) {
      store.writePendingIds(pendingIds);
      storedPendingIds = pendingIds;
    }
    if (proven == ResumptionState.FENCED && isSuspended()) {
      store.writeFenced();
    }
  }

  /** Makes the guard refuse each protected write for good. The office must be retired. */
  void storeRetirement(ResumptionStore store) throws SQLException {
    if (!isRetirementStored) {
      continuity.recordRetirement();
      store.writeRetirement();
      isRetirementStored = true;
    }
  }
}
