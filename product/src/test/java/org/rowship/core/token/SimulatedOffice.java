package org.rowship.core.token;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** A real {@link TokenNode} over a model of the database's guard and of the applications. */
final class SimulatedOffice {
  final int id;
  final Map<Long, Call> calls = new LinkedHashMap<>();

  /** What each neighbor had when this agent first reached it. */
  final Map<Integer, VersionVector> firstVersionVector = new HashMap<>();

  final Map<RowKey, Long> lockedUntilMillis = new HashMap<>();

  /** The offices whose changes are logged here, but not applied. */
  final Set<Integer> blockedChannels = new HashSet<>();

  final List<Long> waitMillis = new ArrayList<>();
  SimulatedDisk disk = new SimulatedDisk();
  TokenNode node;
  TransferGate gate;
  ContinuityProof continuity;
  long origin;

  /** The incarnation that may use its tokens behind a fence. */
  long fencedOrigin;

  /** The head office's answer to this session's first request for a fence. */
  VersionVector fenceAnswer;

  long pausedUntilMillis;
  int refusedAfterGrantCount;

  private final TokenSimulation simulation;

  /** An application's call. It writes its rows {@link #WRITE_DELAY_MILLIS} after the grant. */
  static final class Call {
    static final int WRITE_DELAY_MILLIS = 30;

    static final int HOLD_MILLIS = 1500;

    final List<RowKey> keys;
    final long startMillis;
    final long deadlineMillis;
    long writeAtMillis = Long.MAX_VALUE;

    /** A hold writes after {@link #HOLD_MILLIS}. With all keys, it is for the whole table. */
    boolean isHold;

    Call(List<RowKey> keys, long startMillis, long timeoutMillis) {
      this.keys = keys;
      this.startMillis = startMillis;
      deadlineMillis = startMillis + timeoutMillis;
    }

    boolean isGranted() {
      return writeAtMillis != Long.MAX_VALUE;
    }
  }

  SimulatedOffice(int id, TokenSimulation simulation) {
    this.id = id;
    this.simulation = simulation;
    origin = (long) id << 48;
    restartDatabase();
    disk.resumedOrigin = origin;
  }

  void restartAgent() {
    continuity = new ContinuityProof();
    startSession();
  }

  /** Restarts the agent too. */
  void restartDatabase() {
    continuity = new ContinuityProof();
    restartDatabaseUnderAgent();
  }

  void restartDatabaseUnderAgent() {
    origin++;
    calls.clear();
    lockedUntilMillis.clear();
    startSession();
  }

  private void startSession() {
    node = new TokenNode(origin, TokenSimulation.HEAD_ID);
    gate = new TransferGate(TokenSimulation.HEAD_ID, Set.of(), tableId -> false);
    firstVersionVector.clear();
    fenceAnswer = null;
    SimulatedDisk sessionDisk = disk;
    continuity.startSession(
        () ->
            simulation.defect == Defect.AGENT_TRUSTS_EVERY_DISK
                ? VersionVector.EMPTY
                : sessionDisk.applied);
  }

  boolean isSuspended() {
    return getState() == ResumptionState.SUSPENDED;
  }

  ResumptionState getState() {
    if (disk.resumedOrigin == origin || simulation.defect == Defect.NO_SUSPENSION) {
      return ResumptionState.RESUMED;
    }
    return fencedOrigin == origin ? ResumptionState.FENCED : ResumptionState.SUSPENDED;
  }

  /** The model of {@code token_guard.sql}. A key's one byte is its home office's ID. */
  Token readToken(RowKey key) {
    Change winner = disk.winners.get(key);
    if (winner == null) {
      int homeId = key.image()[0];
      int holderId =
          simulation.defect == Defect.ANY_OFFICE_CREATES_A_TOKEN
              ? id
              : homeId == 0 ? getTableTokenHolder() : homeId;
      return new Token(holderId, 0, 0, 0, false, holderId == id && !isSuspended());
    }
    Stamp stamp = winner.stamp();
    return new Token(
        stamp.tokenHolder(),
        stamp.tokenEpoch(),
        stamp.version(),
        winner.id().getOfficeId(),
        true,
        stamp.tokenHolder() == id
            && (!isSuspended() || isFresh(winner.id()))
            && (simulation.fences == null || !simulation.fences.blocks(id, winner.id())));
  }

  int getTableTokenHolder() {
    Change transfer = disk.winners.get(TokenSimulation.TABLE_TOKEN);
    return transfer == null ? TokenSimulation.HEAD_ID : transfer.stamp().tokenHolder();
  }

  private boolean isFresh(ChangeId changeId) {
    return changeId.origin() == origin
        || (simulation.defect == Defect.TRUSTS_EVERY_GRANT && changeId.getOfficeId() != id)
        || disk.watermarks.stream()
            .anyMatch(
                watermark ->
                    watermark.localOrigin() == origin
                        && watermark.authorOrigin() == changeId.origin()
                        && watermark.counter() < changeId.counter());
  }

  /** Returns whether the guard allowed the write. */
  boolean writeRow(RowKey key) {
    Token token = readToken(key);
    if (token.isUsable()) {
      commitChange(key, id, Math.max(1, token.epoch()), false);
    }
    return token.isUsable();
  }

  void runApplications(long nowMillis) {
    calls.values().removeIf(call -> !call.isGranted() && call.deadlineMillis <= nowMillis);
    for (Call call : calls.values()) {
      if (call.writeAtMillis <= nowMillis && !call.keys.stream().allMatch(this::writeRow)) {
        if (call.isHold) {
          throw new AssertionError("office " + id + " lost a held token");
        }
        refusedAfterGrantCount++;
      }
    }
    calls.values().removeIf(call -> call.writeAtMillis <= nowMillis);
  }

  /** Runs one step of the agent, which crashes after {@code phaseCount} of its three phases. */
  void runAgent(long nowMillis, int phaseCount) {
    disk.watermarks.addAll(node.takeWatermarks());
    Map<Long, List<RowKey>> requests = new LinkedHashMap<>();
    calls.forEach((callId, call) -> requests.put(callId, call.keys));
    requests.keySet().removeIf(callId -> calls.get(callId).isGranted() || calls.get(callId).isHold);
    List<Hold> holds = readHolds();
    Set<RowKey> keys = node.getKeys();
    requests.values().forEach(keys::addAll);
    holds.forEach(hold -> keys.addAll(hold.getObservedKeys()));
    keys.add(TokenSimulation.TABLE_TOKEN);
    Map<RowKey, Token> tokens = new HashMap<>();
    keys.forEach(key -> tokens.put(key, readToken(key)));
    Actions actions =
        node.runStep(
            new Observation(
                nowMillis,
                requests,
                holds,
                Set.of(TokenSimulation.TABLE_TOKEN),
                tokens,
                isSuspended(),
                disk.changeCounter,
                gate.getManagerChannel(keys, disk.applied),
                disk.logged,
                disk.applied,
                simulation.retiredIds,
                simulation.retiredIds,
                Set.of()));
    List<Runnable> phases =
        List.of(
            () -> actions.getMessages().forEach((to, list) -> simulation.send(id, to, list)),
            () -> actions.getAnswers().forEach(answer -> recordAnswer(answer, nowMillis)),
            () -> actions.getTransfers().forEach(transfer -> writeTransfer(transfer, nowMillis)));
    phases.stream().limit(phaseCount).forEach(Runnable::run);
    if (phaseCount < phases.size()) {
      restartAgent();
    }
  }

  /** The model of HoldStore, with a window of two keys. */
  private List<Hold> readHolds() {
    List<Hold> holds = new ArrayList<>();
    calls.forEach(
        (callId, call) -> {
          if (call.isHold
              && !(call.isGranted() && simulation.defect == Defect.HOLDS_ARE_FORGOTTEN)) {
            holds.add(
                new Hold(
                    call.isGranted() ? null : callId,
                    call.keys.get(0).tableId(),
                    call.keys.containsAll(TokenSimulation.KEYS)
                        ? TokenSimulation.TABLE_TOKEN
                        : null,
                    TokenSimulation.KEYS.stream()
                        .filter(
                            key ->
                                call.keys.contains(key)
                                    && Arrays.compareUnsigned(key.image(), node.getCursor(callId))
                                        > 0)
                        .limit(call.isGranted() ? 0 : 2)
                        .toList(),
                    node.getRecalledKeys().stream()
                        .filter(call.keys::contains)
                        .collect(Collectors.toSet())));
          }
        });
    return holds;
  }

  private void recordAnswer(Answer answer, long nowMillis) {
    if (answer.cause() == null) {
      Call call = calls.get(answer.requestId());
      call.writeAtMillis = nowMillis + (call.isHold ? Call.HOLD_MILLIS : Call.WRITE_DELAY_MILLIS);
      waitMillis.add(nowMillis - call.startMillis);
    }
  }

  /** Like the SQL, this compares only the holder and the epoch: the node must check the rest. */
  void writeTransfer(Transfer transfer, long nowMillis) {
    Token token = readToken(transfer.key());
    if (lockedUntilMillis.getOrDefault(transfer.key(), 0L) <= nowMillis
        && token.holderId() == transfer.token().holderId()
        && token.epoch() == transfer.token().epoch()) {
      commitChange(transfer.key(), transfer.newHolderId(), transfer.getNewEpoch(), true);
    }
  }

  private void commitChange(RowKey key, int holderId, long epoch, boolean isTransfer) {
    Change base = disk.winners.get(key);
    ChangeId baseId = base == null ? ChangeId.NONE : base.id();
    if (base != null && isTransfer && simulation.defect == Defect.RELEASE_IGNORES_THE_LAST_WRITE) {
      baseId = base.base();
    }
    long version = base == null ? 1 : base.stamp().version() + 1;
    Stamp stamp =
        new Stamp(new ChangeId(origin, ++disk.changeCounter), version, 0, holderId, epoch);
    disk.applyChange(new Change(key, 0, new byte[0], stamp, baseId));
  }
}
