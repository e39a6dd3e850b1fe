package org.rowship.simulation.admission;

import static org.rowship.simulation.admission.Network.HEAD_ID;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.MembershipRules;
import org.rowship.core.topology.MembershipState.Saved;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeKey;
import org.rowship.core.topology.OfficeRow;
import org.rowship.core.topology.Topology;
import org.rowship.core.topology.TreeConfirmation;

/** An operator and random faults on a {@link Network}. The seed decides everything. */
final class AdmissionSimulation {
  private static final int FAULT_STEP_COUNT = 300;
  private static final int HEALING_STEP_COUNT = 400;

  private record Backup(TreeDatabase database, Server.Directory directory) {}

  private final Random random;
  private final @Nullable PlantedFault fault;
  private final int officeCount;
  private final Network network;
  private final Map<Server, Backup> backups = new HashMap<>();

  private final List<String> trace = new ArrayList<>();
  private long origin = (long) HEAD_ID << 48;
  private long counter;
  private int enrolmentCount;

  AdmissionSimulation(long seed, @Nullable PlantedFault fault) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    this.fault = fault;
    officeCount = 3 + random.nextInt(4);
    List<Office> offices = new ArrayList<>();
    TreeDatabase database = TreeDatabase.EMPTY;
    for (int id = 1; id <= officeCount; id++) {
      int parentId = id == HEAD_ID ? Office.NONE : 1 + random.nextInt(Math.min(id - 1, 3));
      offices.add(new Office(id, "office-" + id, parentId, "host-" + id + ":1", false));
      database = database.withEdit(offices.get(id - 1), false, origin, ++counter);
    }
    network = new Network(new Topology(offices), random, fault);
    for (Office office : offices) {
      network.servers.add(new Server(issueKey(office.id()), database));
    }
    network.servers.forEach(this::createBackup);
    network.servers.forEach(network::startAgent);
  }

  List<String> getTrace() {
    return trace;
  }

  void run() throws InterruptedException {
    for (int index = 0; index < FAULT_STEP_COUNT; index++) {
      if (random.nextInt(4) == 0) {
        injectEvent(network.servers.get(random.nextInt(network.servers.size())));
      }
      network.runStep();
    }
    healNetwork();
  }

  private void injectEvent(Server server) {
    switch (random.nextInt(16)) {
      case 0 -> recordEvent("stop", server, () -> network.stopAgent(server));
      case 1 -> recordEvent("cut", server, () -> server.isCutOff = true);
      case 2, 3, 4 -> recordEvent("heal all", server, this::startServers);
      case 5, 6, 7 -> moveOffice(server.officeId, 1 + random.nextInt(officeCount));
      case 8, 9 -> retireOffice(server.officeId, random.nextBoolean());
      case 10 -> recordEvent("back up", server, () -> createBackup(server));
      case 11 -> recordEvent("restore the database", server, () -> restoreBackup(server, false));
      case 12 -> recordEvent("restore the disk", server, () -> restoreBackup(server, true));
      case 13 ->
          recordEvent(
              "restore the head office",
              server,
              () -> restoreBackup(getServer(HEAD_ID), random.nextBoolean()));
      case 14 -> rebuildOffice(server);
      default -> recordEvent("start", server, () -> network.startAgent(server));
    }
  }

  private void recordEvent(String name, Object subject, Runnable action) {
    trace.add(network.step + ": " + name + ", " + subject);
    action.run();
  }

  private void startServers() {
    for (Server server : network.servers) {
      server.isCutOff = false;
      network.startAgent(server);
    }
  }

  /** Returns the office's newest server. */
  private Server getServer(int officeId) {
    return network.servers.stream()
        .filter(server -> server.officeId == officeId)
        .reduce((first, last) -> last)
        .orElseThrow();
  }

  private Topology readHeadTree() {
    return MembershipRules.repairTree(
        new Topology(
            getServer(HEAD_ID).database.readRows(true).stream().map(OfficeRow::office).toList()));
  }

  private void moveOffice(int officeId, int parentId) {
    Topology tree = readHeadTree();
    Office office = tree.findOffice(officeId);
    editOffice(
        () -> MembershipRules.checkMove(tree, office, tree.findOffice(parentId)),
        office.withParent(parentId),
        false);
  }

  /** The operator never takes a refusal back, and keeps two offices. */
  private void retireOffice(int officeId, boolean requestsRefusal) {
    Topology tree = readHeadTree();
    Office office = tree.findOffice(officeId);
    boolean refuses = requestsRefusal || network.refusalsByRetiredId.getOrDefault(officeId, false);
    if ((network.refusalsByRetiredId.containsKey(officeId)
            || network.refusalsByRetiredId.size() < officeCount - 2)
        && editOffice(
            () -> MembershipRules.checkRetirement(tree, office),
            new Office(officeId, office.name(), office.parentId(), office.address(), true),
            refuses)) {
      network.refusalsByRetiredId.put(officeId, refuses);
    }
  }

  /** Returns false if {@code check} refuses the command. */
  private boolean editOffice(Runnable check, Office office, boolean refusesLateEdits) {
    try {
      check.run();
    } catch (IllegalArgumentException e) {
      return false;
    }
    Server head = getServer(HEAD_ID);
    recordEvent(
        refusesLateEdits ? "refuse" : "edit",
        office,
        () -> head.database = head.database.withEdit(office, refusesLateEdits, origin, ++counter));
    return true;
  }

  private OfficeKey issueKey(int officeId) {
    enrolmentCount++;
    long generation =
        fault == PlantedFault.GENERATION_FOLLOWS_A_WRONG_CLOCK
            ? random.nextInt(1000)
            : enrolmentCount;
    OfficeKey key = new OfficeKey(officeId, "key " + enrolmentCount, generation);
    network.currentKeys.put(officeId, key);
    return key;
  }

  /** The replaced server stays, and may go on running or start again. */
  private void rebuildOffice(Server replaced) {
    if (replaced.officeId != HEAD_ID && network.servers.size() < officeCount + 3) {
      Server server = new Server(issueKey(replaced.officeId), TreeDatabase.EMPTY);
      server.hasLostDisk = true;
      network.servers.add(server);
      createBackup(server);
      recordEvent("rebuild", server, () -> network.startAgent(server));
    }
  }

  private void createBackup(Server server) {
    backups.put(server, new Backup(server.database, server.directory.createCopy()));
  }

  private void restoreBackup(Server server, boolean includesDirectory) {
    trace.add("  of " + server + (includesDirectory ? ", with its directory" : ""));
    network.stopAgent(server);
    server.database = backups.get(server).database();
    server.marks.clear();
    server.isHalted = false;
    origin += server.officeId == HEAD_ID ? 1 : 0;
    if (includesDirectory) {
      server.directory = backups.get(server).directory().createCopy();
      server.hasLostDisk = true;
      Saved saved = server.directory.saved;
      if (fault != PlantedFault.RESTORE_IS_NOT_RECOGNIZED) {
        server.directory.saved =
            new Saved(saved.rows(), saved.keys(), TreeConfirmation.State.OUTDATED);
      }
    }
    network.startAgent(server);
  }

  /** As the runbooks say, the operator stops replaced servers and repeats lost retirements. */
  private void healNetwork() throws InterruptedException {
    trace.add(network.step + ": the faults end");
    for (Server server : network.servers) {
      if (!network.isCurrent(server)) {
        server.isHalted = true;
        network.stopAgent(server);
      }
    }
    startServers();
    for (int index = 0; index < HEALING_STEP_COUNT; index++) {
      if (index % 50 == 0) {
        repeatRetirements();
      }
      network.runStep();
      if (index > 50 && findUnhealedOffice() == null) {
        return;
      }
    }
    Invariant.TREE_HEALS.check(false, findUnhealedOffice());
  }

  private void repeatRetirements() {
    for (Office office : readHeadTree().getActiveOffices()) {
      if (network.refusalsByRetiredId.containsKey(office.parentId())) {
        moveOffice(office.id(), HEAD_ID);
      }
    }
    for (Office office : readHeadTree().getActiveOffices()) {
      if (network.refusalsByRetiredId.containsKey(office.id())) {
        retireOffice(office.id(), false);
      }
    }
  }

  private @Nullable Server findUnhealedOffice() {
    Topology tree = readHeadTree();
    return tree.getActiveOffices().stream()
        .map(office -> getServer(office.id()))
        .filter(
            server ->
                !network.reachesHead(server)
                    || !server.database.equals(getServer(HEAD_ID).database)
                    || server.agent.get().getParentId(server.officeId)
                        != tree.getParentId(server.officeId))
        .findFirst()
        .orElse(null);
  }
}
