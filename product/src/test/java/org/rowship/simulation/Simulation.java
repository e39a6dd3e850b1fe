package org.rowship.simulation;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.shipping.HelloExchange;
import org.rowship.core.token.ContinuityProof;
import org.rowship.core.topology.Office;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.ForcedThinLinks;
import org.rowship.platform.task.FatalAgentException;

/** One seeded run: random work and failures in a tree of offices, and then healing. */
final class Simulation {

  private static final int BLOCKED_ROUND_COUNT = 12;
  private static final int STEPS_PER_ROLLBACK_MOVE = 150;
  private static final int LEAF_MOVE_COUNT = 4;
  private static final int ROUNDS_PER_LEAF_MOVE = 10;
  private static final int MAX_HEALING_ROUND_COUNT = 300;
  private static final long HEALING_ROUND_MILLIS = 500;

  /** Each takes four times as long as the last, so they outlast all timers of an office. */
  private static final int SILENT_ROUND_COUNT = 5;

  private final Environment environment;
  private final Random random;
  private final History history;
  private final Schedule schedule;
  private final Network network;
  private final FailureInjector failures;
  private final RollbackInjector rollbacks;
  private final AccountWorkload accounts;
  private int officeCount;
  private int keyCount;
  private Consumer<Network> stepListener = unused -> {};

  /** One in this many steps is a failure. */
  private final int failureInterval;

  Simulation(long seed, Set<Promise> promises, Fault fault) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    officeCount = 3 + random.nextInt(5);
    keyCount = 2 + random.nextInt(12);
    schedule = Schedule.selectBySeed(seed);
    history =
        new History(
            schedule == Schedule.ROLLBACK
                ? Sets.intersection(promises, Set.of(Promise.ROLLBACK_RETENTION))
                : promises);
    failureInterval = (schedule == Schedule.SINGLE_TASKS ? 20 : 4) << random.nextInt(4);
    FakeTicker ticker = new FakeTicker(random.nextLong(), random.nextBoolean() ? 1_000 : 400_000);
    environment =
        new Environment(
            random,
            ticker,
            history,
            new Membership(officeCount, random),
            new Trace(),
            /* hasThinLinks= */ seed % 3 == 2 || ForcedThinLinks.isEnabled(),
            fault);
    network = new Network(environment);
    failures = new FailureInjector(environment, network);
    rollbacks = new RollbackInjector(environment, network);
    accounts = new AccountWorkload(environment);
  }

  /** Replaces some offices by partial ones. It precedes {@link #withFailover}. */
  Simulation withSubsets() {
    // A memory rollback can leave two full offices without rows.
    int fullCount = schedule == Schedule.ROLLBACK ? 3 : 1 + random.nextInt(3);
    environment.membership().addPartialOffices(fullCount, 1 + random.nextInt(4), random);
    officeCount = environment.membership().getOfficeCount();
    history.recordPartialOffices();
    return this;
  }

  /** Lets each office switch to any of its candidates at any step, beside the schedule's faults. */
  Simulation withFailover() {
    environment.membership().assignFallbacks(random);
    return this;
  }

  /** Runs without markers, and so without moves or several restores beside a rollback. */
  Simulation withOutdatedOffice() {
    environment.membership().hasOutdatedOffice = true;
    return this;
  }

  /** Runs {@code listener} before each step that can inject a failure. */
  Simulation withStepListener(Consumer<Network> listener) {
    stepListener = listener;
    return this;
  }

  Trace run() throws Exception {
    try {
      startOffices();
      if (schedule == Schedule.ROLLBACK) {
        runRollback();
        return environment.trace();
      } else if (!environment.isOneIn(4)) {
        healNetwork();
      }
      for (int phase = 0; phase < schedule.phaseCount; phase++) {
        if (schedule == Schedule.MERGES && environment.isOneIn(2)) {
          failures.revertHeadOffice();
        }
        for (int step = 0; step < schedule.stepCount; step++) {
          runStep(environment.pickItem(network.getAgents()));
        }
        // Without new edits, the merges that run while channels are still blocked are the last
        // ones.
        for (int round = 0; schedule == Schedule.MERGES && round < BLOCKED_ROUND_COUNT; round++) {
          environment.ticker().advanceMillis(HEALING_ROUND_MILLIS);
          for (Agent agent : network.getAgents()) {
            runRound(agent);
          }
        }
        checkHealedNetwork(healNetwork());
      }
      return environment.trace();
    } finally {
      closeLinks();
    }
  }

  /** Moves the last office, which is a leaf, under traffic and without any failure. */
  Trace runLeafMoves() throws Exception {
    try {
      startOffices();
      healNetwork();
      environment.trace().events.clear();
      for (int round = 1; round <= LEAF_MOVE_COUNT * ROUNDS_PER_LEAF_MOVE; round++) {
        runTrafficRound();
        if (round % ROUNDS_PER_LEAF_MOVE == 0) {
          failures.moveOffice(officeCount);
        }
      }
      checkHealedNetwork(healNetwork());
      return environment.trace();
    } finally {
      closeLinks();
    }
  }

  /** Like {@link #runLeafMoves}, but each office switches its uplink in turn. */
  Trace runSwitches() throws Exception {
    try {
      startOffices();
      healNetwork();
      environment.trace().events.clear();
      for (Agent switching : network.getAgents()) {
        for (int round = 1; round <= LEAF_MOVE_COUNT * ROUNDS_PER_LEAF_MOVE; round++) {
          runTrafficRound();
          if (round % ROUNDS_PER_LEAF_MOVE == 0) {
            switching.selectRandomUplink();
          }
        }
      }
      checkHealedNetwork(healNetwork());
      return environment.trace();
    } finally {
      closeLinks();
    }
  }

  /**
   * Starts many offices at once, and lets all write. Then one hub loses its links, and its depots
   * select their uplinks at random.
   */
  Trace runHubTree(int hubCount, int newOfficeCount) throws Exception {
    officeCount = newOfficeCount;
    keyCount = 4 * officeCount;
    environment.membership().createHubTree(hubCount, officeCount);
    history.recordPartialOffices();
    try {
      startOffices();
      healNetwork();
      runTrafficRound();
      runTrafficRound();
      Agent hub = network.getAgent(Membership.HEAD_ID + 1);
      network.closeLinks(hub.getOfficeId());
      for (Office depot : hub.getTopology().listChildren(hub.getOfficeId())) {
        network.getAgent(depot.id()).selectRandomUplink();
      }
      runTrafficRound();
      checkHealedNetwork(healNetwork());
      return environment.trace();
    } finally {
      closeLinks();
    }
  }

  private void runTrafficRound() throws Exception {
    environment.ticker().advanceMillis(HEALING_ROUND_MILLIS);
    for (Agent agent : network.getAgents()) {
      writeShipment(agent);
      runRound(agent);
    }
  }

  private void runRollback() throws Exception {
    boolean movesOffices = environment.isOneIn(2) && !environment.membership().hasOutdatedOffice;
    healNetwork();
    runLosslessSteps(schedule.stepCount / 4, movesOffices);
    rollbacks.takeSnapshots();
    runLosslessSteps(schedule.stepCount / 2, movesOffices);
    while (!environment.isOneIn(3)) {
      healNetwork();
      rollbacks.rebuildOtherOffice();
      healNetwork();
    }
    Agent rolledBack = rollbacks.resumeSnapshot();
    for (int count = random.nextInt(6); count >= 0; count--) {
      writeShipment(rolledBack);
      rolledBack.server.endTransaction();
    }
    if (environment.isOneIn(2)) {
      rollbacks.restartDatabase(rolledBack);
    }
    runLosslessSteps(schedule.stepCount, movesOffices);
    boolean isSilent = healNetwork();
    Set<Stamp> lostEdits = history.edits.findLostEdits(network.getDisks());
    history.check(Promise.ROLLBACK_RETENTION, lostEdits.isEmpty(), () -> lostEdits + " are lost");
    if (!isSilent && movesOffices && rolledBack.getOfficeId() == Membership.HEAD_ID) {
      // The two histories can have different trees, which the periodic comparison merges.
      network.getAgents().forEach(agent -> new AntiEntropy(agent, network).compareNeighbors());
      isSilent = healNetwork();
    }
    history.check(Promise.ROLLBACK_RETENTION, isSilent, () -> "the healed network keeps sending");
  }

  /** Runs single tasks and whole rounds, cuts links for a while, and deletes segments. */
  private void runLosslessSteps(int stepCount, boolean movesOffices) throws Exception {
    for (int step = 0; step < stepCount; step++) {
      Agent agent = environment.pickItem(network.getAgents());
      switch (random.nextInt(16)) {
        case 0 -> network.setOffline(agent.getOfficeId(), environment.isOneIn(4));
        case 1 ->
            agent.retention.deleteSegments(
                environment.isOneIn(4) ? List.of() : agent.getNeighborIds());
        case 2, 3, 4, 5 -> runRound(agent);
        default -> runTask(agent);
      }
      if (movesOffices && environment.isOneIn(STEPS_PER_ROLLBACK_MOVE)) {
        failures.moveOffice(agent.getOfficeId());
      }
    }
  }

  private void startOffices() throws SQLException {
    for (int id = Membership.HEAD_ID; id <= officeCount; id++) {
      network.startIncarnation(
          id, id == Membership.HEAD_ID ? createSeededDisk() : new Disk(), new ContinuityProof());
    }
  }

  private void closeLinks() {
    network.getAgents().forEach(agent -> network.closeLinks(agent.getOfficeId()));
  }

  /** Some networks start with so many closed incarnations that hellos omit them. */
  private Disk createSeededDisk() {
    long origin = (long) Membership.HEAD_ID << ChangeId.INCARNATION_BITS;
    Change first = accounts.createFirstChange(new ChangeId(origin, 1));
    VersionVector.Builder seeded = new VersionVector.Builder();
    int originCount = environment.isOneIn(8) ? 2 * HelloExchange.MIN_OMITTED_ORIGIN_COUNT : 1;
    for (int index = 0; index < originCount; index++) {
      seeded.add(origin + index, CounterSet.of(1));
    }
    Disk disk = new Disk();
    disk.rows.put(first.key(), Row.create(first));
    disk.visibleIds.add(first.id());
    disk.applied = seeded.build();
    disk.logStart = disk.applied;
    disk.hasRows = true;
    history.recordCommit(List.of(first), List.of());
    return disk;
  }

  private void runStep(Agent agent) throws Exception {
    stepListener.accept(network);
    Agent head = network.getAgent(Membership.HEAD_ID);
    if (environment.membership().hasFallbacks() && environment.isOneIn(failureInterval)) {
      agent.selectRandomUplink();
    } else if (schedule == Schedule.MOVES && environment.isOneIn(3)) {
      failures.injectLosslessFailure(agent);
    } else if (schedule != Schedule.MOVES && environment.isOneIn(failureInterval)) {
      failures.injectFailure(schedule == Schedule.MERGES && !environment.isOneIn(3) ? head : agent);
    } else if (schedule == Schedule.SINGLE_TASKS) {
      runTask(agent);
    } else {
      environment.ticker().advanceMillis(random.nextInt(200));
      if (schedule == Schedule.MERGES) {
        accounts.runUser(agent);
      } else if (environment.isOneIn(4)) {
        writeShipment(agent);
      }
      toggleChannel(agent);
      runRound(agent);
    }
  }

  private void writeShipment(Agent agent) {
    int index = random.nextInt(keyCount);
    RowKey key =
        environment.membership().hasPartialOffices()
            ? TableId.createScopedKey(index)
            : TableId.SHIPMENT.createKey(index);
    if (agent.server.getDisk().holdsKey(key)
        || environment.hasFault(Fault.WRITE_OUTSIDE_SUBSCRIPTION)) {
      agent.server.writeRow(key);
    }
  }

  private void toggleChannel(Agent agent) {
    if (environment.isOneIn(3)) {
      agent.applier.blockChannel(1 + random.nextInt(officeCount));
    } else if (environment.isOneIn(8)) {
      agent.applier.unblockChannels();
    }
  }

  private void runTask(Agent agent) throws Exception {
    environment.ticker().advanceMillis(random.nextInt(20));
    switch (random.nextInt(28)) {
      case 0, 1 -> writeShipment(agent);
      case 2, 3 -> agent.server.endTransaction();
      case 4 -> agent.server.publishCommit();
      case 5, 6 -> agent.capture.captureTransactions(1 + random.nextInt(2));
      case 7, 8, 9 -> agent.commitLog();
      case 10, 11 -> agent.startBatches();
      case 12, 13 -> agent.applier.endBatch();
      case 14, 15 -> agent.advanceSnapshots();
      case 16 -> network.updateLinks(agent);
      case 17 -> {
        updateSuspension(agent);
        agent.rowRecovery.runStep(network);
      }
      case 18, 19 -> runPeriodicJob(agent);
      case 20 -> {
        if (schedule != Schedule.ROLLBACK) {
          accounts.runUser(agent);
        }
      }
      case 21 -> accounts.runMerger(agent);
      case 22 -> toggleChannel(agent);
      default -> {
        for (LinkEnd end : network.getLinkEnds(agent.getOfficeId())) {
          if (environment.isOneIn(10)) {
            end.cutInsidePayload();
          } else if (!environment.isOneIn(4)) {
            runSession(end, random.nextInt(8));
          }
        }
      }
    }
  }

  private void runPeriodicJob(Agent agent) throws Exception {
    switch (random.nextInt(5)) {
      case 0 -> agent.capture.closeGaps();
      case 1 -> agent.flushLog();
      case 2 -> agent.retention.storeMarks();
      case 3 -> new AntiEntropy(agent, network).runComparisons();
      default -> agent.deleteFinishedSnapshots();
    }
  }

  private void updateSuspension(Agent agent) throws SQLException {
    agent.updateSuspension();
    if (!agent.suspension.isSuspended()) {
      history.checkResumption(agent.getOfficeId(), agent.server.database, network.getDisks());
    }
  }

  /** Ends all transactions and opens all links. Returns whether the network then falls silent. */
  private boolean healNetwork() throws Exception {
    int silentCount = 0;
    for (int round = 0;
        round < MAX_HEALING_ROUND_COUNT && silentCount < SILENT_ROUND_COUNT;
        round++) {
      environment.ticker().advanceMillis(HEALING_ROUND_MILLIS << (2 * silentCount));
      long frameCount = environment.trace().frameCount;
      boolean isActive = false;
      for (Agent agent : network.getAgents()) {
        network.setOffline(agent.getOfficeId(), false);
        agent.applier.unblockChannels();
        isActive |= runRound(agent);
      }
      silentCount = isActive || frameCount != environment.trace().frameCount ? 0 : silentCount + 1;
    }

    return silentCount == SILENT_ROUND_COUNT;
  }

  /** Runs each task of {@code agent} once, and returns whether any had work. */
  private boolean runRound(Agent agent) throws Exception {
    network.updateLinks(agent);
    boolean isActive = agent.server.endTransaction();
    isActive |= accounts.runMerger(agent);
    isActive |= agent.server.publishCommit();
    isActive |= agent.capture.captureTransactions(1 + random.nextInt(2));
    agent.capture.closeGaps();
    agent.commitLog();
    agent.startBatches();
    while (agent.applier.endBatch()) {
      isActive = true;
    }
    isActive |= agent.advanceSnapshots();
    agent.deleteFinishedSnapshots();
    isActive |= new AntiEntropy(agent, network).runComparisons();
    isActive |= agent.rowRecovery.runStep(network);
    agent.flushLog();
    updateSuspension(agent);
    for (LinkEnd end : network.getLinkEnds(agent.getOfficeId())) {
      isActive |= runSession(end, Integer.MAX_VALUE);
    }
    return isActive;
  }

  private boolean runSession(LinkEnd end, int maxFrameCount) throws Exception {
    try {
      return end.runSession(maxFrameCount);
    } catch (FatalAgentException e) {
      history.check(Promise.ROLLBACK_RETENTION, history.edits.hasRollback(), e::getMessage);
      rollbacks.recoverOffice(end.local);
      return true;
    }
  }

  private void checkHealedNetwork(boolean isSilent) {
    Set<ChangeId> expectedIds =
        Sets.union(history.collectHeldIds(network.getDisks()), failures.getSurvivingIds());
    Disk headDisk = network.getAgent(Membership.HEAD_ID).server.getDisk();
    for (Disk disk : network.getDisks()) {
      history.checkHeldRows(disk);
      history.checkNoLoss(disk, expectedIds);
      history.checkConflictDetection(disk, disk.rows.keySet(), disk.visibleIds);
    }
    for (Agent agent : network.getAgents()) {
      history.checkConvergence(agent.server.getDisk(), headDisk);
      history.check(
          Promise.TOKEN_SUSPENSION,
          agent.suspension.isCaughtUp(),
          () -> "office " + agent.getOfficeId() + " has not caught up");
    }
    history.checkSilence(isSilent);
    accounts.checkConvergedDisk(headDisk, isSilent);
  }
}
