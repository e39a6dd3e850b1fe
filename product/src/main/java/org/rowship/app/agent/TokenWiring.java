package org.rowship.app.agent;

import org.rowship.coordination.membership.DefaultFallbacks;
import org.rowship.coordination.membership.ParentFinder;
import org.rowship.coordination.token.LinkRecordFile;
import org.rowship.coordination.token.StalledWaits;
import org.rowship.coordination.token.TokenContext;
import org.rowship.coordination.token.TokenGate;
import org.rowship.coordination.token.TokenService;
import org.rowship.core.token.ContinuityProof;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.apply.Applier;

/** Creates and starts the services for tokens and membership. */
final class TokenWiring {
  private final OfficeContext office;
  private final Applier applier;
  private final TokenGate gate;

  TokenWiring(OfficeContext office, ApplyWiring apply) {
    this.office = office;
    applier = apply.applier;
    gate =
        new TokenGate(
            office.log.getStore(),
            () -> TokenService.hasProtectedTables(office.catalogs.get()),
            // A table that this office has not added yet may have one.
            tableId ->
                office.catalogs.get().getTables().stream()
                    .noneMatch(table -> table.id() == tableId && table.tokenCondition() == null),
            office.topology,
            office.topology.getPromotions().getFormerHeadIds());
    apply.constraints.setBlockingChannels(
        channel -> gate.getBlockingChannel(channel, office.applied.get()));
    applier.addGate(gate);
    applier.setDeferrer(gate);
  }

  TokenService start(Engine engine, Rpc rpc, AdminServer admin, ContinuityProof continuity)
      throws Exception {
    continuity.startSession(engine::getSeenVersionVector);
    ParentFinder parentFinder =
        new ParentFinder(
            engine,
            engine.getRouter(),
            rpc,
            Engine.getLinkConfig(office.directory),
            office.topology);
    office.tasks.start("parent-finder", parentFinder::run);
    office.tasks.startPeriodic(
        "default-fallbacks",
        OfficeContext.REFRESH_INTERVAL,
        new DefaultFallbacks(engine, office.pool)::storeMissingRows);
    office.scheduler.schedule("stalled-waits", StalledWaits.INTERVAL, StalledWaits::cancelWaits);
    return new TokenService(
        new TokenContext(
            office.database,
            office.pool,
            office.catalogs,
            engine,
            engine.getRouter(),
            rpc,
            office.tasks,
            applier,
            gate,
            continuity,
            new LinkRecordFile(
                office.directory.getPath(), engine, engine.historyGuard::countOwnMarkers),
            parentFinder::isRetired),
        admin);
  }
}
