package org.rowship.core.token;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.route.Route;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * A seeded network of six offices. Each tick runs every office and link once, and checks safety.
 */
final class TokenSimulation {
  static final int HEAD_ID = 1;
  static final int TICK_MILLIS = 10;
  static final int ALL_PHASES = 3;

  /** One key of the manager and two with a home office. None has a row at first. */
  static final List<RowKey> KEYS = List.of(createKey(0), createKey(4), createKey(6));

  /** No call names it, so only the holder of the table token may write it. */
  private static final RowKey UNUSED_KEY = new RowKey(1, new byte[] {0, 1});

  static final RowKey TABLE_TOKEN = new RowKey(2, new byte[] {0});

  /** The hubs are 2 and 3; the depots are 4 and 5 below 2, and 6 below 3. */
  private static final int[] PARENT_IDS = {0, 0, 1, 1, 2, 2, 3};

  /** A fallback's ID is below its office's, like a parent's, so the routes form no cycle. */
  private static final Fallbacks FALLBACKS =
      new Fallbacks(
          List.of(
              FallbackRow.ofList(3, List.of(2)),
              FallbackRow.ofList(4, List.of(3)),
              FallbackRow.ofList(5, List.of(3, 1)),
              FallbackRow.ofList(6, List.of(2))));

  final Defect defect;
  final Random random;
  final List<SimulatedOffice> offices = new ArrayList<>();
  final Set<Integer> retiredIds = new HashSet<>();

  /** The link of each of these offices to its uplink is cut. */
  final Set<Integer> cutIds = new HashSet<>();

  double messageLossRate;
  int messageDelayMillis;
  long nowMillis = TICK_MILLIS;

  /** Null unless each restart, also from an old disk, may resume behind a fence. */
  SimulatedFences fences;

  Topology configured;

  /** Has the uplinks in use as parents. */
  private Topology topology;

  private final Queue<Packet> packets = new ArrayDeque<>();
  private long nextCallId;

  private record Packet(int senderId, int receiverId, byte[] body, long arrivalMillis) {}

  TokenSimulation(long seed, Defect defect) {
    this.defect = defect;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<Office> members = new ArrayList<>();
    for (int id = 1; id < PARENT_IDS.length; id++) {
      members.add(new Office(id, "office-" + id, PARENT_IDS[id], "host:" + id, false));
      offices.add(new SimulatedOffice(id, this));
    }
    configured = new Topology(members);
    topology = configured;
  }

  void enableFailover() {
    configured = configured.withFallbacks(FALLBACKS);
  }

  void selectRandomUplink(int officeId) {
    List<Integer> candidateIds = configured.getCandidateIds(officeId);
    if (candidateIds.size() > 1) {
      selectUplink(officeId, candidateIds.get(random.nextInt(candidateIds.size())));
    }
  }

  void selectUplink(int officeId, int uplinkId) {
    Map<Integer, Integer> uplinkIds = new HashMap<>();
    topology.offices().forEach(office -> uplinkIds.put(office.id(), office.parentId()));
    uplinkIds.put(officeId, uplinkId);
    topology = new Route(officeId, configured, uplinkIds).getTree();
  }

  private static RowKey createKey(int homeId) {
    return new RowKey(1, new byte[] {(byte) homeId});
  }

  SimulatedOffice getOffice(int id) {
    return offices.get(id - 1);
  }

  List<SimulatedOffice> getActiveOffices() {
    return offices.stream().filter(office -> !retiredIds.contains(office.id)).toList();
  }

  SimulatedOffice.Call startCall(SimulatedOffice office, List<RowKey> keys, long timeoutMillis) {
    SimulatedOffice.Call call = new SimulatedOffice.Call(keys, nowMillis, timeoutMillis);
    office.calls.put(nextCallId++, call);
    return call;
  }

  void send(int senderId, int receiverId, List<TokenMessage> messages) {
    List<TokenMessage> sent = new ArrayList<>(messages);
    sent.removeIf(
        message -> defect == Defect.RECALLS_ARE_LOST && message instanceof TokenMessage.Recall);
    boolean isLocal = senderId == receiverId;
    if (isLocal || random.nextDouble() >= messageLossRate) {
      long delay = isLocal ? 0 : messageDelayMillis;
      packets.add(new Packet(senderId, receiverId, TokenCodec.encode(sent), nowMillis + delay));
    }
  }

  void runTick() {
    nowMillis += TICK_MILLIS;
    deliverPackets();
    for (SimulatedOffice office : getActiveOffices()) {
      office.runApplications(nowMillis);
      if (isRunning(office.id)) {
        resumeTokens(office);
        if (fences != null) {
          fences.runStep(office);
        }
        office.runAgent(nowMillis, ALL_PHASES);
        for (int neighborId : topology.getNeighborIds(office.id)) {
          shipChanges(office, getOffice(neighborId));
        }
      }
    }
    for (RowKey key : Iterables.concat(KEYS, List.of(UNUSED_KEY))) {
      if (getActiveOffices().stream().filter(office -> office.readToken(key).isUsable()).count()
          > 1) {
        throw new AssertionError("two writers of " + key + " at " + nowMillis + " ms");
      }
    }
  }

  void runUntil(String description, long timeoutMillis, BooleanSupplier condition) {
    for (long end = nowMillis + timeoutMillis; !condition.getAsBoolean(); runTick()) {
      if (nowMillis > end) {
        throw new AssertionError("stuck: " + description);
      }
    }
  }

  /** Ends all faults. Each office must then get all tokens, and each row must have one history. */
  void healAndCheck() {
    cutIds.clear();
    messageLossRate = 0;
    for (SimulatedOffice office : getActiveOffices()) {
      SimulatedOffice.Call call = startCall(office, KEYS, Integer.MAX_VALUE);
      runUntil("office " + office.id + " gets no token", 60_000, call::isGranted);
    }
    runUntil("copies differ", 60_000, this::isConverged);
    if (fences != null) {
      // An edit that an old disk has lost can fork its row.
      runUntil("a fence remains", 60_000, fences::isEmpty);
      return;
    }
    Map<RowKey, Set<ChangeId>> baseIds = new HashMap<>();
    for (List<Change> channel : getOffice(HEAD_ID).disk.channels.values()) {
      for (Change change : channel) {
        if (!baseIds.computeIfAbsent(change.key(), key -> new HashSet<>()).add(change.base())) {
          throw new AssertionError("forked row " + change.key());
        }
      }
    }
  }

  boolean isConverged() {
    return getActiveOffices().stream()
        .allMatch(office -> office.disk.knownIds.equals(getOffice(HEAD_ID).disk.knownIds));
  }

  /** A packet that is passed over arrives after later ones. */
  private void deliverPackets() {
    for (int count = packets.size(); count > 0; count--) {
      Packet packet = packets.remove();
      if (packet.arrivalMillis > nowMillis || random.nextDouble() < messageLossRate) {
        packets.add(packet);
      } else if (isPathOpen(packet.senderId, packet.receiverId)) {
        getOffice(packet.receiverId)
            .node
            .receiveMessages(packet.senderId, TokenCodec.decode(packet.body), nowMillis);
      }
    }
  }

  /** Each channel advances by itself, so a change can overtake its base in another channel. */
  private void shipChanges(SimulatedOffice sender, SimulatedOffice receiver) {
    if (!isPathOpen(sender.id, receiver.id)) {
      return;
    }
    for (List<Change> channel : sender.disk.channels.values()) {
      if (random.nextInt(2 + messageDelayMillis / TICK_MILLIS) == 0) {
        applyChannel(channel, receiver);
      }
    }
  }

  /** A transfer is overdue at some ticks, so both waiting and deferring occur. */
  private void applyChannel(List<Change> channel, SimulatedOffice receiver) {
    int authorId = channel.get(0).id().getOfficeId();
    if (receiver.blockedChannels.contains(authorId)) {
      channel.forEach(receiver.disk::logChange);
      return;
    }
    receiver
        .gate
        .findReadyTransfers(authorId, id -> true, receiver.disk.applied)
        .forEach(change -> applyChange(change, receiver));
    for (Change change : channel) {
      if (receiver.disk.knownIds.contains(change.id())) {
        continue;
      } else if ((nowMillis % (3 * TICK_MILLIS) == 0 || receiver.gate.hasDeferredTransfers())
          && receiver
              .gate
              .deferTransfers(authorId, List.of(change), receiver.disk.applied)
              .isEmpty()) {
        receiver.disk.logChange(change);
        continue;
      }
      VersionVector missing =
          receiver.gate.findMissingBases(
              authorId,
              VersionVector.of(change.id()),
              receiver.gate.findPredecessors(List.of(change)),
              receiver.disk.applied);
      if (!missing.isEmpty() && defect != Defect.TRANSFER_OVERTAKES_ITS_BASE) {
        return;
      }
      applyChange(change, receiver);
    }
  }

  private static void applyChange(Change change, SimulatedOffice receiver) {
    if (change.stamp().tokenHolder() != change.id().getOfficeId()
        && !change.base().equals(ChangeId.NONE)
        && !receiver.disk.knownIds.contains(change.base())) {
      throw new AssertionError("split transaction at office " + receiver.id);
    }
    receiver.disk.applyChange(change);
  }

  private void resumeTokens(SimulatedOffice office) {
    office.continuity.recordState(office.getState());
    if (office.getState().hasOwnChanges()) {
      return;
    }
    List<Integer> neighborIds = findRequiredIds(office.id);
    for (int id : neighborIds) {
      if (isPathOpen(office.id, id)) {
        office.firstVersionVector.putIfAbsent(id, getOffice(id).disk.logged);
      }
    }
    if (neighborIds.stream()
            .limit(defect == Defect.RESUMES_AFTER_ONE_NEIGHBOR ? 1 : neighborIds.size())
            .map(office.firstVersionVector::get)
            .allMatch(
                first ->
                    first != null && office.disk.applied.containsAll(first.filterOffice(office.id)))
        || office.continuity.getProvenState(office.id, office.disk.applied).hasOwnChanges()) {
      office.disk.resumedOrigin = office.origin;
    }
  }

  /** Only one office has an old disk, so the search ends at its neighbors. */
  private List<Integer> findRequiredIds(int officeId) {
    Fallbacks known =
        switch (defect) {
          case RECOVERY_IGNORES_FALLBACKS -> Fallbacks.NONE;
          case RECOVERY_IGNORES_INBOUND_PAIRS ->
              new Fallbacks(List.of(configured.fallbacks().getCurrentRow(officeId)));
          default -> configured.fallbacks();
        };
    RecoveryReport own = new RecoveryReport(0, false, Set.of(), VersionVector.EMPTY);
    return new RecoveryScope(configured.withFallbacks(known), List.of())
        .findRequiredIds(officeId, Map.of(officeId, own)).stream()
            .filter(id -> !retiredIds.contains(id))
            .toList();
  }

  boolean isPathOpen(int fromId, int toId) {
    for (int id = fromId; id != toId; ) {
      int nextId = topology.getNextHopId(id, toId);
      if (cutIds.contains(Math.max(id, nextId)) || !isRunning(nextId)) {
        return false;
      }
      id = nextId;
    }
    return true;
  }

  private boolean isRunning(int id) {
    return getOffice(id).pausedUntilMillis <= nowMillis && !retiredIds.contains(id);
  }
}
