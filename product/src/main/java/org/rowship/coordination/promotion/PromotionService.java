package org.rowship.coordination.promotion;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.coordination.promotion.PromotionStatus.Phase;
import org.rowship.core.promotion.FenceReport;
import org.rowship.core.promotion.FenceRounds;
import org.rowship.core.promotion.PromotionRules;
import org.rowship.core.token.RecoveryScope;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Promotion;
import org.rowship.core.topology.Promotions;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.MigrationProgress;

/** Makes this office the head office, in steps that {@code rowship office promote} requests. */
public final class PromotionService {
  private final PromotionContext context;
  private final Replication replication;
  private final FenceService fences;
  private final HeadOfficeCheck headCheck;
  private final int officeId;
  private FenceRounds rounds;
  private volatile @Nullable String rowDelay;

  /** One round, and this office's state after its answers. */
  private record Round(
      FenceRounds.Progress progress, VersionVector applied, int migrationVersion) {}

  public PromotionService(PromotionContext context) {
    this.context = context;
    replication = context.replication();
    officeId = replication.getOfficeId();
    fences = new FenceService(context);
    headCheck = new HeadOfficeCheck(context);
    rounds = new FenceRounds(officeId, Set.of());
  }

  public HeadOfficeCheck getHeadCheck() {
    return headCheck;
  }

  /** Takes at most a few call timeouts. */
  public synchronized PromotionStatus advancePromotion(PromotionStatus.Request request)
      throws IOException, SQLException, InterruptedException {
    if (replication.isHeadOffice()) {
      return confirmPromotion();
    } else if (!replication.hasRows()) {
      throw new IllegalStateException(
          "this office does not have its first copy of the rows; promote another one");
    }
    Topology topology = replication.getTopology();
    Promotion own = replication.getPromotions().findPending(officeId);
    if (request.term() != 0) {
      if (own == null || own.term() != request.term()) {
        throw new IllegalStateException(
            "the promotion was cancelled, or another one has replaced it; the head office is "
                + topology.getHead().name());
      }
      return advanceFence(own);
    }
    Office office = Objects.requireNonNull(topology.findOffice(officeId));
    Promotion attempt =
        replication
            .getPromotions()
            .createAttempt(
                office,
                topology.getHead().id(),
                PromotionRules.findRetiredIds(topology, office, request.without()),
                System.currentTimeMillis());
    return checkPromotion(attempt, request.isDryRun());
  }

  /** Nobody is fenced until each required office has answered. */
  private PromotionStatus checkPromotion(Promotion attempt, boolean isDryRun)
      throws IOException, SQLException, InterruptedException {
    checkReleases(attempt);
    FenceRounds.Progress progress = runRound(attempt.retiredIds()).progress();
    if (progress.isStable() || !progress.silentIds().isEmpty()) {
      Set<Integer> runningIds = fences.findRunningIds(attempt.retiredIds());
      if (!runningIds.isEmpty()) {
        throw new IllegalStateException(
            "the agent of %s still answers; stop its applications, its agent and its database, and run this command again"
                .formatted(formatNames(runningIds)));
      }
    }
    if (!progress.isStable()) {
      return describeStatus(Phase.CHECKING, attempt, describeWait(progress));
    } else if (isDryRun) {
      return describeStatus(Phase.READY, attempt, null);
    }
    context.file().recordPromotions(Promotions.of(attempt));
    return advanceFence(attempt);
  }

  private void checkReleases(Promotion attempt) throws SQLException {
    Set<String> outdatedNames =
        new HashSet<>(
            context
                .pool()
                .call(
                    connection ->
                        Sql.queryStrings(
                            connection, "SELECT unnest(rowship.get_outdated_offices(4))")));
    listNames(attempt.retiredIds()).forEach(outdatedNames::remove);
    if (!outdatedNames.isEmpty()) {
      throw new IllegalStateException(
          "a promotion needs release 0.4.0 at every office, but %s is not known to have it; upgrade or join it, or retire it with --without"
              .formatted(String.join(", ", outdatedNames)));
    }
  }

  private PromotionStatus advanceFence(Promotion own)
      throws IOException, SQLException, InterruptedException {
    Round round = runRound(own.retiredIds());
    PromotionStatus status = describeStatus(Phase.FENCING, own, describeWait(round.progress()));
    // A rival's request waits for this lock, so its answer has the commit unless it prevents it.
    synchronized (context.file()) {
      Promotion rival = replication.getPromotions().findRival(own);
      if (rival != null || replication.getTopology().getHead().id() != own.oldHeadId()) {
        context.file().recordPromotions(Promotions.of(own.toCancelled()));
        throw new IllegalStateException(
            "the promotion of %s takes precedence, so this one is cancelled"
                .formatted(
                    (rival == null ? replication.getTopology().getHead() : rival.office()).name()));
      } else if (!round.progress().isComplete()) {
        return status;
      }
      context
          .file()
          .recordPromotions(
              Promotions.of(own.toCommitted(round.applied(), round.migrationVersion())));
    }
    writeRows();
    return new PromotionStatus(
        Phase.COMMITTED, own.term(), status.retired(), status.newParents(), "the agent's restart");
  }

  private PromotionStatus confirmPromotion() throws IOException, InterruptedException {
    Promotion own = replication.getPromotions().findLastCommitted();
    if (own == null) {
      throw new IllegalArgumentException(
          "this office is the head office; run this command at a standby or a hub");
    }
    String waitingFor = context.guard().isSessionOutdated() ? "the agent's restart" : rowDelay;
    if (waitingFor == null) {
      Set<Integer> childIds = new HashSet<>(replication.getNeighborIds());
      // An offline depot has no part in the promotion.
      childIds.removeIf(id -> replication.getTopology().getNeighborIds(id).size() == 1);
      fences
          .requestReports(childIds)
          .forEach(
              (id, report) -> {
                if (report.headId() == officeId) {
                  childIds.remove(id);
                }
              });
      waitingFor = childIds.isEmpty() ? null : "the links of " + formatNames(childIds);
    }
    return new PromotionStatus(
        waitingFor == null ? Phase.COMPLETE : Phase.COMMITTED,
        own.term(),
        listNames(own.retiredIds()),
        Map.of(),
        waitingFor);
  }

  /** Returns the offices that were fenced. The other offices learn it from their neighbors. */
  public synchronized List<String> cancelPromotion() throws IOException {
    Promotion own = replication.getPromotions().findPending(officeId);
    if (own == null) {
      List<Promotion> pending = replication.getPromotions().listPending();
      throw new IllegalArgumentException(
          pending.isEmpty()
              ? "no promotion is pending, and the head office is "
                  + replication.getTopology().getHead().name()
              : "run this command at "
                  + pending.get(0).office().name()
                  + ", whose promotion is pending");
    }
    context.file().recordPromotions(Promotions.of(own.toCancelled()));
    return listNames(own.retiredIds());
  }

  /** Throws if the session must restart. It waits for a commit's rows. */
  public synchronized void checkSession() throws HeadOfficeChange {
    if (context.guard().isSessionOutdated()) {
      context.file().tryStore();
      throw new HeadOfficeChange(replication.getTopology().getHead().name());
    }
  }

  /**
   * Writes the rows of this office's promotion again, if a crash or a restore has lost them and no
   * other office has them.
   */
  public synchronized void restoreRows() throws IOException, SQLException, InterruptedException {
    Promotions promotions = replication.getPromotions();
    if (!replication.isHeadOffice()
        || promotions.findLastCommitted() == null
        || !replication.hasRows()
        || context.guard().isSessionOutdated()
        || !context.pool().call(connection -> PromotionWriter.lacksRows(connection, promotions))) {
      rowDelay = null;
      return;
    }
    FenceRounds.Progress progress = runRound(promotions.getRetiredIds()).progress();
    rowDelay = describeWait(progress);
    if (progress.isComplete()) {
      writeRows();
    }
  }

  /** Returns what {@code rowship status} shows. */
  public List<String> describeProblems() {
    String delay = rowDelay;
    Promotion own = replication.getPromotions().findPending(officeId);
    if (own != null) {
      return List.of(
          "its promotion has fenced %s; finish it with 'rowship office promote', or pass --cancel"
              .formatted(formatNames(own.retiredIds())));
    }
    return delay == null
        ? headCheck.describeProblems()
        : List.of("its database has lost its promotion, and waits for " + delay);
  }

  private void writeRows() throws SQLException {
    context
        .pool()
        .run(connection -> PromotionWriter.writeRows(connection, replication.getPromotions()));
  }

  private Round runRound(Set<Integer> destroyedIds)
      throws IOException, SQLException, InterruptedException {
    Set<Integer> silencedIds = new HashSet<>(destroyedIds);
    silencedIds.addAll(replication.getPromotions().getRetiredIds());
    if (!rounds.getDestroyedIds().equals(silencedIds)) {
      rounds = new FenceRounds(officeId, silencedIds);
    }
    Map<Integer, FenceReport> reports = fences.requestReports(rounds.getRequiredIds());
    VersionVector applied = replication.getAppliedVersionVector();
    int version = context.pool().call(MigrationProgress::read).maxReceived();
    RecoveryScope scope = context.pool().call(PromotionService::readScope);
    return new Round(rounds.recordRound(reports, applied, version, scope), applied, version);
  }

  private static RecoveryScope readScope(Connection connection) throws SQLException {
    return new RecoveryScope(
        OfficeTable.readTopology(connection).orElseThrow(), OfficeTable.readMoves(connection));
  }

  private String describeWait(FenceRounds.Progress progress) {
    if (!progress.silentIds().isEmpty()) {
      return "an answer from " + formatNames(progress.silentIds());
    }
    return progress.aheadIds().isEmpty()
        ? "the next answers"
        : "the changes or migrations that %s received".formatted(formatNames(progress.aheadIds()));
  }

  private PromotionStatus describeStatus(
      Phase phase, Promotion attempt, @Nullable String waitingFor) {
    Topology before = replication.getTopology();
    Promotions committed =
        replication
            .getPromotions()
            .merge(Promotions.of(attempt.toCommitted(VersionVector.EMPTY, 0)));
    Map<String, String> newParents = new TreeMap<>();
    for (Office office : PromotionRules.planTree(before, committed).topology().getActiveOffices()) {
      if (office.id() != officeId && office.parentId() != before.getParentId(office.id())) {
        newParents.put(office.name(), before.getName(office.parentId()));
      }
    }
    return new PromotionStatus(
        phase,
        phase == Phase.FENCING ? attempt.term() : 0,
        listNames(attempt.retiredIds()),
        newParents,
        waitingFor);
  }

  private List<String> listNames(Collection<Integer> officeIds) {
    return officeIds.stream().sorted().map(replication.getTopology()::getName).toList();
  }

  private String formatNames(Collection<Integer> officeIds) {
    return String.join(", ", listNames(officeIds));
  }
}
