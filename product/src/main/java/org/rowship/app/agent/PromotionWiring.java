package org.rowship.app.agent;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.rowship.coordination.promotion.HeadOfficeCheck;
import org.rowship.coordination.promotion.PromotionContext;
import org.rowship.coordination.promotion.PromotionService;
import org.rowship.coordination.promotion.PromotionStatus;
import org.rowship.coordination.token.TokenService;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Promotions;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.link.PromotionAnnouncer;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.platform.task.ThreadPools;

/** Starts the services that replace the head office. */
final class PromotionWiring {
  private static final Duration RESTORE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofSeconds(5);

  private PromotionWiring() {}

  static PromotionService start(Engine engine, Rpc rpc, AdminServer admin, TokenService tokens) {
    OfficeContext office = engine.getContext();
    TaskGroup tasks = office.tasks;
    PromotionService service =
        new PromotionService(
            new PromotionContext(
                engine,
                rpc,
                office.pool,
                office.writer,
                office.membership.promotionFile,
                engine.promotionGuard,
                tokens::createRecoveryReport));
    tasks.register(admin.register(PromotionStatus.ADVANCE, service::advancePromotion));
    tasks.register(
        admin.register(
            PromotionStatus.CANCEL, unused -> service.cancelPromotion().toArray(String[]::new)));
    tasks.startPeriodic("head-office-check", OfficeContext.REFRESH_INTERVAL, service::checkSession);
    if (engine.isHeadOffice()) {
      tasks.startPeriodic(
          "head-confirmation", HeadOfficeCheck.INTERVAL, service.getHeadCheck()::runOnce);
    }
    if (!engine.getPromotions().listCommitted().isEmpty()) {
      tasks.start(
          "network-file",
          tasks.isolateFailures(() -> office.directory.updateHeadOffice(engine.getTopology())));
      if (engine.isHeadOffice()) {
        tasks.startPeriodic("promotion-rows", RESTORE_INTERVAL, service::restoreRows);
        tasks.startPeriodic(
            "promotion-announcer", ANNOUNCEMENT_INTERVAL, () -> announcePromotions(engine));
      }
    }
    return service;
  }

  /** It never ends, because a backup of a former head office can be started at any time. */
  private static void announcePromotions(Engine engine)
      throws InterruptedException, ExecutionException {
    Promotions promotions = engine.getPromotions();
    for (Office office : engine.getTopology().offices()) {
      if (promotions.getFormerHeadIds().contains(office.id())) {
        // A socket ignores interrupts, so it has its own thread and cannot delay a restart.
        CompletableFuture.runAsync(
                () ->
                    PromotionAnnouncer.announcePromotions(
                        Engine.getLinkConfig(engine.getContext().directory), office, promotions),
                ThreadPools.getBackgroundPool())
            .get();
      }
    }
  }
}
