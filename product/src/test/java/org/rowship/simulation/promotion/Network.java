package org.rowship.simulation.promotion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Stamp;
import org.rowship.core.promotion.UnacceptedHistory;
import org.rowship.core.token.RecoveryProgress;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.token.RecoveryScope;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Promotions;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;

/** Models the links, the token and the migrations of a head office, three hubs and three depots. */
final class Network {
  static final int FIRST_HEAD_ID = 1;
  static final List<Integer> HUB_IDS = List.of(2, 3, 4);

  final Map<Integer, Server> servers = new TreeMap<>();
  final List<String> trace = new ArrayList<>();
  private final Random random;
  private final @Nullable PlantedFault fault;
  private long sequence;
  private boolean isHaltExplained;

  Network(Random random, @Nullable PlantedFault fault) {
    this.random = random;
    this.fault = fault;
    List<Office> offices = new ArrayList<>(List.of(createOffice(FIRST_HEAD_ID, Office.NONE)));
    List<FallbackRow> fallbacks = new ArrayList<>();
    for (int index = 0; index < HUB_IDS.size(); index++) {
      int hubId = HUB_IDS.get(index);
      int depotId = hubId + HUB_IDS.size();
      offices.addAll(List.of(createOffice(hubId, FIRST_HEAD_ID), createOffice(depotId, hubId)));
      fallbacks.add(FallbackRow.ofList(hubId, HUB_IDS));
      fallbacks.add(
          FallbackRow.ofList(depotId, List.of(HUB_IDS.get((index + 1) % HUB_IDS.size()))));
    }
    Disk seed = new Disk();
    Topology tree = new Topology(offices, new Fallbacks(fallbacks));
    seed.addChange(
        new Disk.Change(createId(FIRST_HEAD_ID), ChangeId.NONE, 0, FIRST_HEAD_ID, tree, List.of()));
    offices.forEach(office -> servers.put(office.id(), new Server(office.id(), seed.copy())));
  }

  private static Office createOffice(int id, int parentId) {
    return new Office(id, "office-" + id, parentId, "host:" + id, false);
  }

  boolean hasFault(PlantedFault candidate) {
    return fault == candidate;
  }

  long drawNumber() {
    return ++sequence;
  }

  private ChangeId createId(int officeId) {
    return new ChangeId((long) officeId << ChangeId.INCARNATION_BITS, drawNumber());
  }

  /** Returns whether a request of {@code sender} is answered. Its path carries the promotions. */
  boolean callOffice(Server sender, Server receiver) {
    if (!sender.isUp() || !receiver.isUp()) {
      return false;
    }
    if (!sender.disk.promotions.equals(receiver.disk.promotions)) {
      sender.disk.promotions = sender.disk.promotions.merge(receiver.disk.promotions);
      receiver.disk.promotions = sender.disk.promotions;
    }
    return sender == receiver || (admits(sender, receiver.id) && admits(receiver, sender.id));
  }

  private boolean admits(Server server, int peerId) {
    return !server.isRetired(peerId)
        && (server.disk.promotions.findFence(peerId) == null
            || hasFault(PlantedFault.FENCE_ADMITS_OLD_HEAD));
  }

  /** Opens a link to one of the candidates of {@code child}, which can break at any change. */
  void connect(Server child, int uplinkId, boolean isReliable) {
    Server uplink = servers.get(uplinkId);
    if (!callOffice(child, uplink)
        || !child.disk.getTree().getCandidateIds(child.id).contains(uplinkId)
        || !uplink.disk.getTree().getCandidateIds(child.id).contains(uplinkId)) {
      return;
    }
    boolean isChildClean = checkHistory(child, uplink);
    if (checkHistory(uplink, child) && isChildClean) {
      isHaltExplained |= isFencedLink(child, uplink) || isFencedLink(uplink, child);
      ship(child, uplink, isReliable);
      ship(uplink, child, isReliable);
    }
  }

  private boolean isFencedLink(Server server, Server peer) {
    return server.hasForgottenPromotion && peer.getHeadId() == peer.id;
  }

  /** Returns what the start of the session finds. */
  UnacceptedHistory findUnacceptedHistory(Server server) {
    Disk disk = server.disk;
    UnacceptedHistory history =
        UnacceptedHistory.find(
            server.id,
            disk.promotions,
            disk.checkedPromotions,
            disk.getVersionVector(),
            disk.migrationIds.size());
    if (hasFault(PlantedFault.UNACCEPTED_CHANGES_SPREAD)) {
      history = new UnacceptedHistory(UnacceptedHistory.NONE.changes(), history.hasMigration());
    } else if (hasFault(PlantedFault.UNACCEPTED_MIGRATIONS_SPREAD)) {
      history = new UnacceptedHistory(history.changes(), false);
    }
    if (history.isEmpty()) {
      disk.checkedPromotions = new Promotions(disk.promotions.listCommitted());
    }
    return history;
  }

  private boolean checkHistory(Server server, Server peer) {
    UnacceptedHistory history = findUnacceptedHistory(server);
    if (!history.isEmpty() && history.isLackedBy(peer.disk.getVersionVector())) {
      trace.add(server.id + " halts with " + history);
      server.isHalted = true;
      Invariant.NO_NEEDLESS_HALT.require(isHaltExplained, "office " + server.id + " has halted");
    }
    return history.isEmpty();
  }

  private void ship(Server sender, Server receiver, boolean isReliable) {
    List<Long> migrationIds = receiver.disk.migrationIds;
    if (sender.disk.migrationIds.size() > migrationIds.size()
        && (isReliable || random.nextBoolean())) {
      migrationIds.addAll(
          sender.disk.migrationIds.subList(migrationIds.size(), sender.disk.migrationIds.size()));
    }
    for (Disk.Change change : sender.disk.changes) {
      if (!receiver.disk.changes.contains(change)) {
        if (!isReliable && random.nextInt(8) == 0) {
          return;
        }
        receiver.disk.addChange(change);
      }
    }
  }

  void resumeTokens(Server server) {
    RecoveryProgress progress = findRecoveryProgress(server);
    server.isCaughtUp = progress != null && progress.isCaughtUp();
  }

  /**
   * Models the suspension after a database start, with simultaneous reports. Returns null if a
   * required office does not answer.
   */
  @Nullable RecoveryProgress findRecoveryProgress(Server server) {
    RecoveryScope scope = server.disk.getScope();
    Map<Integer, RecoveryReport> reports = new HashMap<>(Map.of(server.id, server.createReport()));
    for (int size = 0; size != reports.size(); ) {
      size = reports.size();
      for (int id : scope.findRequiredIds(server.id, reports)) {
        if (!callOffice(server, servers.get(id))) {
          return null;
        }
        RecoveryReport report = servers.get(id).createReport();
        reports.put(
            id,
            hasFault(PlantedFault.RESUMPTION_IGNORES_RETIRED_OFFICES)
                ? new RecoveryReport(
                    report.sessionId(),
                    report.isResumed(),
                    Set.of(),
                    report.versionVector().filterOffices(authorId -> !server.isRetired(authorId)))
                : report);
      }
    }
    return scope.getProgress(server.id, reports, server.disk.getVersionVector());
  }

  /** The holder releases the token. The head office grants it, or revokes it from a retired one. */
  void moveToken(Server server, int requesterId) {
    Disk.Change token = server.disk.getToken();
    boolean isHead = server.getHeadId() == server.id;
    if (server.canWrite()) {
      int holderId = isHead ? requesterId : server.getHeadId();
      trace.add(server.id + " passes the token to " + holderId);
      addChange(server, token.epoch() + 1, holderId);
    } else if (isHead && server.isCaughtUp && server.isRetired(token.holderId())) {
      trace.add(server.id + " revokes the token");
      addChange(server, token.epoch() + Stamp.REVOCATION_EPOCH_STEP, server.id);
    }
  }

  void addChange(Server server, long epoch, int holderId) {
    server.disk.addChange(
        new Disk.Change(
            createId(server.id), server.disk.getToken().id(), epoch, holderId, null, List.of()));
  }

  void writeTree(Server server, Topology tree, List<OfficeMove> moves) {
    trace.add(server.id + " writes its rows");
    server.disk.addChange(
        new Disk.Change(
            createId(server.id),
            ChangeId.NONE,
            -1,
            Office.NONE,
            tree,
            moves.stream()
                .map(
                    move ->
                        new OfficeMove(
                            drawNumber(), move.officeId(), move.oldParentId(), move.newParentId()))
                .toList()));
  }
}
