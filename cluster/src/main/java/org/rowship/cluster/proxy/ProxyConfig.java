package org.rowship.cluster.proxy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.MembershipRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

/** The file from which the proxy reads its ports and the state of each office's links. */
record ProxyConfig(int controlPort, Map<String, Entry> links) {
  /**
   * @param socksPort the port through which the office dials
   * @param listenPort the office's own port; the proxy connects only to such ports
   * @param directory the office's directory; null in the file of an earlier release
   * @param conditions of all that the office dials
   * @param peers the further conditions of what it dials to one office, by that office's name
   */
  record Entry(
      int socksPort,
      int listenPort,
      @Nullable String directory,
      LinkConditions conditions,
      Map<String, LinkConditions> peers) {
    Entry {
      peers = Objects.requireNonNullElse(peers, Map.of());
    }

    Entry withConditions(LinkConditions newConditions) {
      return new Entry(socksPort, listenPort, directory, newConditions, peers);
    }

    LinkConditions getPeerConditions(String peerName) {
      return peers.getOrDefault(peerName, LinkConditions.HEALTHY);
    }

    Entry withPeer(String peerName, LinkConditions peerConditions) {
      Map<String, LinkConditions> newPeers = new LinkedHashMap<>(peers);
      newPeers.put(peerName, peerConditions);
      newPeers.values().removeIf(LinkConditions.HEALTHY::equals);
      return new Entry(socksPort, listenPort, directory, conditions, newPeers);
    }
  }

  Entry getEntry(String officeName) {
    return Objects.requireNonNull(links.get(officeName));
  }

  ProxyConfig withLink(String officeName, Entry entry) {
    Map<String, Entry> newLinks = new LinkedHashMap<>(links);
    newLinks.put(officeName, entry);
    return new ProxyConfig(controlPort, newLinks);
  }

  /** Changes the conditions between two offices, as {@code officeName} sees them. */
  ProxyConfig withPair(String officeName, String peerName, UnaryOperator<LinkConditions> change) {
    LinkConditions conditions = change.apply(getEntry(officeName).getPeerConditions(peerName));
    return withLink(officeName, getEntry(officeName).withPeer(peerName, conditions))
        .withLink(peerName, getEntry(peerName).withPeer(officeName, conditions.reverseCuts()));
  }

  boolean hasCutOffice() {
    return links.values().stream()
        .anyMatch(entry -> entry.conditions().upCut() || entry.conditions().downCut());
  }

  /**
   * Returns the further conditions of what {@code officeName} dials, by the target's port. The cut
   * of an office also cuts each connection to a fallback that leaves or enters its subtree.
   */
  Map<Integer, LinkConditions> getTargetConditions(String officeName, Topology topology) {
    Map<String, LinkConditions> byName = new LinkedHashMap<>(getEntry(officeName).peers());
    Office office = topology.findOffice(officeName);
    if (office != null) {
      for (int fallbackId : topology.getFallbackIds(office.id())) {
        LinkConditions cuts =
            getSubtreeCuts(topology, office.id(), fallbackId)
                .addCuts(getSubtreeCuts(topology, fallbackId, office.id()).reverseCuts());
        byName.merge(topology.getName(fallbackId), cuts, LinkConditions::addCuts);
      }
    }
    Map<Integer, LinkConditions> byPort = new LinkedHashMap<>();
    byName.forEach(
        (name, conditions) -> {
          if (links.containsKey(name)) {
            byPort.put(getEntry(name).listenPort(), conditions);
          }
        });
    return byPort;
  }

  /** Returns the cuts of the subtrees that contain {@code insideId} and not {@code outsideId}. */
  private LinkConditions getSubtreeCuts(Topology topology, int insideId, int outsideId) {
    List<Integer> rootIds =
        MembershipRules.getPathToRoot(topology, insideId).stream()
            .filter(id -> !MembershipRules.getPathToRoot(topology, outsideId).contains(id))
            .toList();
    return rootIds.stream()
        .map(id -> links.get(topology.getName(id)))
        .filter(Objects::nonNull)
        .map(Entry::conditions)
        .reduce(LinkConditions.HEALTHY, LinkConditions::addCuts);
  }
}
