package org.rowship.coordination.upgrade;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.OfficeRelease;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.OfficeReleases;
import org.rowship.storage.catalog.SchemaScripts;

/**
 * Floods each office's release through the tree. An office of format 1 routes the calls but does
 * not answer them, so its neighbors call each other directly.
 */
public final class ReleaseExchange {
  public static final Duration INTERVAL = Duration.ofMillis(250);

  private static final Endpoint<Releases, Releases> ENDPOINT =
      new Endpoint<>("release/exchange", Releases.class, Releases.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final String FORMAT_1_RELEASE = "0.1.0";

  private final Replication replication;
  private final Rpc rpc;
  private final Map<Integer, OfficeRelease> releases = new HashMap<>();

  /** What each office has, or gets from a running call. */
  private final Map<Integer, Map<Integer, OfficeRelease>> sentReleases = new HashMap<>();

  private Map<Integer, OfficeRelease> storedReleases = Map.of();

  record Releases(List<OfficeRelease> offices) {}

  public ReleaseExchange(Replication replication, Rpc rpc) {
    this.replication = replication;
    this.rpc = rpc;
    rpc.register(ENDPOINT, (senderId, request) -> mergeReleases(request.offices()));
  }

  /** Returns the last known release of each office, by its ID. */
  public synchronized Map<Integer, OfficeRelease> getReleases() {
    return Map.copyOf(releases);
  }

  /** Stores and sends what has changed. One thread calls it periodically. */
  public void synchronizeReleases(Connection connection) throws SQLException {
    if (storedReleases.isEmpty()) {
      mergeReleases(OfficeReleases.readReleases(connection));
    }
    OfficeRelease own = storedReleases.get(replication.getOfficeId());
    List<String> missingFeatures =
        own != null && own.missingFeatures().isEmpty()
            ? List.of()
            : SchemaScripts.findMissingFeatures(connection);
    Map<Integer, OfficeRelease> current = announceRelease(missingFeatures);
    if (!current.equals(storedReleases)) {
      OfficeReleases.writeReleases(connection, current.values());
      storedReleases = current;
    }
  }

  private synchronized Releases mergeReleases(List<OfficeRelease> entries) {
    for (OfficeRelease entry : entries) {
      releases.merge(entry.officeId(), entry, (old, other) -> other.supersedes(old) ? other : old);
    }
    return new Releases(List.copyOf(releases.values()));
  }

  private synchronized Map<Integer, OfficeRelease> announceRelease(List<String> missingFeatures) {
    int officeId = replication.getOfficeId();
    correctEntry(
        releases,
        new OfficeRelease(
            officeId,
            getGeneration(releases, officeId),
            FormatVersion.CURRENT,
            FormatVersion.RELEASE,
            missingFeatures));
    Set<Integer> receiverIds = new LinkedHashSet<>(Set.of(officeId));
    addReceivers(officeId, receiverIds);
    receiverIds.remove(officeId);
    List<Integer> connectedIds = replication.getConnectedIds();
    receiverIds.removeIf(
        id -> !connectedIds.contains(replication.getTopology().getNextHopId(officeId, id)));
    sentReleases.keySet().retainAll(receiverIds);
    Map<Integer, OfficeRelease> current = getReleases();
    receiverIds.forEach(receiverId -> sendReleases(receiverId, current));
    return current;
  }

  private void addReceivers(int officeId, Set<Integer> receiverIds) {
    for (int neighborId : replication.getTopology().getNeighborIds(officeId)) {
      OfficeRelease entry = releases.get(neighborId);
      if (receiverIds.add(neighborId)
          && entry != null
          && entry.formatVersion() == FormatVersion.OLDEST) {
        addReceivers(neighborId, receiverIds);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  private void sendReleases(int receiverId, Map<Integer, OfficeRelease> current) {
    if (!current.equals(sentReleases.put(receiverId, current))) {
      rpc.callAsync(receiverId, ENDPOINT, new Releases(List.copyOf(current.values())), CALL_TIMEOUT)
          .whenComplete((reply, failure) -> handleReply(receiverId, current, reply, failure));
    }
  }

  private synchronized void handleReply(
      int receiverId,
      Map<Integer, OfficeRelease> sent,
      @Nullable Releases reply,
      @Nullable Throwable failure) {
    if (reply != null) {
      mergeReleases(reply.offices());
    } else if (RpcException.isUnknownToFormat1(failure)) {
      correctEntry(
          sent,
          new OfficeRelease(
              receiverId,
              getGeneration(sent, receiverId),
              FormatVersion.OLDEST,
              FORMAT_1_RELEASE,
              List.of()));
    } else {
      sentReleases.remove(receiverId);
    }
  }

  private void correctEntry(Map<Integer, OfficeRelease> assumed, OfficeRelease observed) {
    if (!observed.equals(assumed.get(observed.officeId()))) {
      mergeReleases(List.of(observed.incrementGeneration()));
    }
  }

  private static long getGeneration(Map<Integer, OfficeRelease> entries, int officeId) {
    OfficeRelease entry = entries.get(officeId);
    return entry == null ? 0 : entry.generation();
  }
}
