package org.rowship.app.agent;

import java.util.List;
import org.rowship.coordination.membership.LateEditSession;
import org.rowship.coordination.migration.MigrationService;
import org.rowship.coordination.promotion.PromotionService;
import org.rowship.coordination.recovery.HistoryGuard;
import org.rowship.coordination.recovery.RowRecovery;
import org.rowship.coordination.token.TokenService;
import org.rowship.core.token.ContinuityProof;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.apply.BaseGate;
import org.rowship.replication.progress.Replication;

/** The agent's work from one connection to its database until the first failure. */
final class Session {

  private final Engine engine;
  private final Rpc rpc;
  private final RowRecovery rowRecovery;

  private final TokenService tokens;
  private final PromotionService promotion;

  Session(
      OfficeDirectory directory,
      AdminServer admin,
      ContinuityProof continuity,
      DatabaseHealth health,
      TaskGroup tasks)
      throws Exception {
    engine = new Engine(directory, health, tasks);
    rpc = new Rpc(engine.getRouter(), tasks);
    OfficeContext office = engine.getContext();
    tokens = engine.getTokenWiring().start(engine, rpc, admin, continuity);
    engine.setCloneHandler(EntropyWiring.startCloneGuard(office, rpc));
    engine.startReceipts(rpc);
    rowRecovery = engine.startRowRecovery(rpc);
    promotion = PromotionWiring.start(engine, rpc, admin, tokens);
    SetupWiring.startEnrolment(office, engine, rpc, admin);
    ConflictWiring.startSetAside(office, engine, rpc, admin);
    EntropyWiring.start(office, engine, rpc, admin);
  }

  void startMigrations(MigrationService.LossProbe lossProbe) {
    UpgradeWiring.start(engine.getContext(), engine, rpc, tokens, lossProbe);
  }

  void startLateEdits(LateEditSession.LossProbe lossProbe) {
    engine.setLossProbe(lossProbe);
  }

  List<String> describePromotion() {
    return promotion.describeProblems();
  }

  List<String> describeRowRecovery() {
    return rowRecovery.describeDelays();
  }

  BaseGate getBaseGate() {
    return engine.getApplier().getBaseGate();
  }

  TokenService getTokens() {
    return tokens;
  }

  OfficeContext getContext() {
    return engine.getContext();
  }

  HistoryGuard getHistoryGuard() {
    return engine.historyGuard;
  }

  Replication getReplication() {
    return engine;
  }

  Rpc getRpc() {
    return rpc;
  }
}
