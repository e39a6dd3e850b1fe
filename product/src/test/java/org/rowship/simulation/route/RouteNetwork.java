package org.rowship.simulation.route;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

/** The running offices and the heartbeats between them, in ticks of 250 ms. */
final class RouteNetwork {
  record Direction(int senderId, int receiverId) {
    Direction reverse() {
      return new Direction(receiverId, senderId);
    }
  }

  private record Packet(Direction direction, Node.Heartbeat heartbeat) {}

  final Map<Integer, Node> nodes = new TreeMap<>();
  final Set<Direction> cutDirections = new HashSet<>();
  final Multiset<Integer> switchCounts = HashMultiset.create();
  final Map<Direction, Integer> delayTicks = new LinkedHashMap<>();
  int tick;
  private final Topology topology;
  private final PlantedFault fault;
  private final ListMultimap<Integer, Packet> packetsByTick =
      MultimapBuilder.treeKeys().arrayListValues().build();

  RouteNetwork(Topology topology, Random random, PlantedFault fault) {
    this.topology = topology;
    this.fault = fault;
    for (Office office : topology.offices()) {
      startOffice(office.id());
      for (int peerId : topology.getCandidateNeighborIds(office.id())) {
        delayTicks.put(new Direction(office.id(), peerId), 1 + random.nextInt(2));
      }
    }
  }

  Node startOffice(int officeId) {
    return nodes.computeIfAbsent(officeId, id -> new Node(id, topology, fault));
  }

  /** {@code isSilent} is true for a power loss, and false for a process that ends. */
  void killOffice(int officeId, boolean isSilent) {
    nodes.remove(officeId);
    if (!isSilent) {
      packetsByTick.values().removeIf(packet -> packet.direction().senderId() == officeId);
      nodes.values().forEach(node -> node.closeConnections(officeId));
    }
  }

  void runTick() {
    tick++;
    for (Packet packet : packetsByTick.removeAll(tick)) {
      Node receiver = nodes.get(packet.direction().receiverId());
      if (receiver != null) {
        receiver.receiveHeartbeat(packet.direction().senderId(), packet.heartbeat(), tick);
      }
    }
    for (Node node : nodes.values()) {
      if (node.runTick(tick)) {
        switchCounts.add(node.officeId);
      }
    }
    for (Node node : nodes.values()) {
      if (node.catchUpTicks > 0
          && nodes.keySet().stream().anyMatch(peerId -> isLinkOpen(node.officeId, peerId))) {
        node.catchUpTicks--;
      }
    }
    delayTicks.forEach(
        (direction, delay) -> {
          if (canSend(direction)) {
            packetsByTick.put(
                tick + delay,
                new Packet(
                    direction,
                    nodes.get(direction.senderId()).createHeartbeat(direction.receiverId())));
          }
        });
  }

  /** Returns whether messages and live changes pass between all of {@code officeIds}. */
  boolean areConnected(Set<Integer> officeIds) {
    int firstId = officeIds.iterator().next();
    return officeIds.stream().allMatch(id -> canRoute(firstId, id) && canRoute(id, firstId));
  }

  private boolean canRoute(int senderId, int receiverId) {
    int officeId = senderId;
    for (int hopCount = 0; officeId != receiverId && hopCount < nodes.size(); hopCount++) {
      int nextId = nodes.get(officeId).routes.get().getNextHopId(receiverId);
      if (!isLinkOpen(officeId, nextId) || nodes.get(nextId).catchUpTicks > 0) {
        return false;
      }
      officeId = nextId;
    }
    return officeId == receiverId;
  }

  private boolean isLinkOpen(int firstId, int secondId) {
    Direction direction = new Direction(firstId, secondId);
    return canSend(direction)
        && canSend(direction.reverse())
        && (isUplink(firstId, secondId) || isUplink(secondId, firstId))
        && nodes.get(firstId).databasePauseTick == null
        && nodes.get(secondId).databasePauseTick == null;
  }

  private boolean isUplink(int childId, int uplinkId) {
    Node child = nodes.get(childId);
    return child.selector.getUplinkId() == uplinkId && child.hasCompletedHandshake();
  }

  private boolean canSend(Direction direction) {
    return !cutDirections.contains(direction)
        && nodes.containsKey(direction.senderId())
        && nodes.containsKey(direction.receiverId());
  }
}
