package org.rowship.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;

/** One seeded run: random work and failures in a tree of offices, and then healing. */
final class Simulation {
  private static final int STEP_COUNT = 1500;
  private static final int MAX_HEALING_ROUND_COUNT = 300;

  private final Environment environment;
  private final Random random;
  private final int keyCount;

  /** One in this many steps is a failure. */
  private final int failureInterval;

  /** Indexed by office ID minus 1. A parent has a lower index than its children. */
  private final List<Incarnation> offices = new ArrayList<>();

  private final List<Integer> parentIndexes = new ArrayList<>();
  private final Map<Integer, Disk> backups = new HashMap<>();

  /** Both ends of each open link, by the index of its child. */
  private final Map<Integer, List<LinkEnd>> links = new TreeMap<>();

  /**
   * The saved changes that all disks held before the last one was replaced, and that survived it.
   */
  private Set<ChangeId> survivingIds = Set.of();

  Simulation(long seed, Set<Promise> promises, Fault fault) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    environment = new Environment(random, new History(promises), fault);
    keyCount = 2 + random.nextInt(12);
    failureInterval = 10 << random.nextInt(4);
    for (int index = 0, count = 3 + random.nextInt(5); index < count; index++) {
      offices.add(new Incarnation(index + 1, new Disk(), environment));
      parentIndexes.add(index == 0 ? -1 : random.nextInt(index));
    }
    Incarnation head = offices.get(0);
    head.disk.hasRows = true;
    head.capture.commitChanges(
        List.of(
            new Change(
                createKey(0),
                1,
                Samples.createImage(new byte[1]),
                new Stamp(new ChangeId(head.origin, ++head.disk.lastCounter), 1, 0, 0, 0),
                ChangeId.NONE)));
    head.capture.captureTransactions(1);
    head.applyBatch(List.of(1));
    head.disk.deleteSegments(List.of());
  }

  void run() {
    healNetwork();
    for (int step = 0; step < STEP_COUNT; step++) {
      int index = random.nextInt(offices.size());
      if (random.nextInt(failureInterval) == 0) {
        injectFailure(index);
      } else {
        runStep(index);
      }
    }
    boolean isSilent = healNetwork();
    Set<ChangeId> expectedIds = collectHeldIds(-1);
    expectedIds.addAll(survivingIds);
    for (Incarnation office : offices) {
      environment.history().checkNoLoss(office.disk, expectedIds);
      environment.history().checkConvergence(office.disk, offices.get(0).disk);
    }
    environment.history().checkSilence(isSilent);
  }

  private void runStep(int index) {
    Incarnation office = offices.get(index);
    switch (random.nextInt(16)) {
      case 0, 1 -> office.capture.writeRow(createKey(random.nextInt(keyCount)));
      case 2, 3 -> office.capture.endTransaction();
      case 4 -> office.capture.captureTransactions(1 + random.nextInt(2));
      case 5 -> office.capture.closeGaps();
      case 6, 7, 8 -> office.applyBatch(pickChannels(office));
      case 9 -> office.mergeSnapshot();
      default -> {
        if (links.containsKey(index)) {
          exchangeMessages(environment.pick(links.get(index)));
        } else if (random.nextInt(4) == 0) {
          openLink(index);
        }
      }
    }
  }

  private void exchangeMessages(LinkEnd end) {
    for (int count = random.nextInt(12); count > 0; count--) {
      end.receiveMessage();
    }
    pickChannels(end.local).forEach(end::shipChannel);
    if (random.nextInt(3) == 0) {
      end.reportProgress();
    }
  }

  private void injectFailure(int index) {
    Disk disk = offices.get(index).disk;
    switch (random.nextInt(10)) {
      case 0, 1 -> links.remove(index);
      case 2 -> restartOffice(index, disk);
      case 3, 4 -> backups.put(index, disk.copy());
      case 5 -> replaceDisk(index, backups.getOrDefault(index, disk).copy());
      case 6 -> replaceDisk(index, random.nextInt(3) == 0 ? new Disk() : disk);
      case 7 -> disk.deleteSegments(listNeighborIds(index));
      case 8 -> disk.deleteSegments(List.of());
      default -> {
        links.remove(index);
        parentIndexes.set(index, index == 0 ? -1 : random.nextInt(index));
      }
    }
  }

  /**
   * Does nothing if that would destroy the last copy of a change on which a surviving one builds.
   */
  private void replaceDisk(int index, Disk disk) {
    Set<ChangeId> remainingIds = collectHeldIds(index);
    remainingIds.addAll(disk.collectHeldIds());
    if (!remainingIds.isEmpty() && environment.history().isClosed(remainingIds)) {
      survivingIds = remainingIds;
      restartOffice(index, disk);
    }
  }

  private void restartOffice(int index, Disk disk) {
    links.keySet().removeIf(child -> child == index || parentIndexes.get(child) == index);
    offices.set(index, new Incarnation(index + 1, disk, environment));
  }

  /** Ends all transactions and opens all links. Returns whether the network then comes to rest. */
  private boolean healNetwork() {
    IntStream.range(0, offices.size())
        .filter(index -> !links.containsKey(index))
        .forEach(this::openLink);
    for (int round = 0; round < MAX_HEALING_ROUND_COUNT; round++) {
      boolean isActive = false;
      for (Incarnation office : offices) {
        isActive |= office.capture.endTransaction();
        office.capture.captureTransactions(Integer.MAX_VALUE);
        office.capture.closeGaps();
        isActive |= office.applyBatch(List.copyOf(office.disk.channels.keySet()));
        isActive |= office.mergeSnapshot();
      }
      for (LinkEnd end : links.values().stream().flatMap(List::stream).toList()) {
        end.reportProgress();
        end.local.disk.channels.keySet().forEach(end::shipChannel);
      }
      for (LinkEnd end : links.values().stream().flatMap(List::stream).toList()) {
        while (end.receiveMessage()) {
          isActive = true;
        }
      }
      if (!isActive) {
        return true;
      }
    }
    return false;
  }

  private void openLink(int index) {
    if (index > 0) {
      links.put(
          index,
          LinkEnd.connect(offices.get(index), offices.get(parentIndexes.get(index)), environment));
    }
  }

  private Set<ChangeId> collectHeldIds(int excludedIndex) {
    Set<ChangeId> ids = new HashSet<>();
    IntStream.range(0, offices.size())
        .filter(index -> index != excludedIndex)
        .forEach(index -> ids.addAll(offices.get(index).disk.collectHeldIds()));
    return ids;
  }

  private List<Integer> listNeighborIds(int index) {
    return IntStream.range(0, offices.size())
        .filter(other -> parentIndexes.get(other) == index || parentIndexes.get(index) == other)
        .mapToObj(other -> other + 1)
        .toList();
  }

  private List<Integer> pickChannels(Incarnation office) {
    return office.disk.channels.keySet().stream().filter(channel -> random.nextBoolean()).toList();
  }

  private static RowKey createKey(int number) {
    return new RowKey(
        Change.MIGRATION_TABLE_ID + 1, Samples.createImage(new byte[] {(byte) number}));
  }
}
