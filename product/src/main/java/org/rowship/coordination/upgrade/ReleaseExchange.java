package org.rowship.coordination.upgrade;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.OfficeRelease;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.OfficeReleases;
import org.rowship.storage.catalog.SchemaScripts;

/** Floods each office's release through the tree. A new link gets all entries, and then changes. */
public final class ReleaseExchange {
  public static final Duration INTERVAL = Duration.ofMillis(250);

  static final Endpoint<Releases, Releases> ENDPOINT =
      new Endpoint<>("release/exchange", Releases.class, Releases.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final Replication replication;
  private final Rpc rpc;
  private final Map<Integer, OfficeRelease> releases = new HashMap<>();

  /** What each office has, or gets from a running call. */
  private final Map<Integer, Map<Integer, OfficeRelease>> sentReleases = new HashMap<>();

  private Map<Integer, OfficeRelease> storedReleases = Map.of();

  /**
   * @param isDelta whether a request has only what has changed since the link's last one. Its reply
   *     then has only the entries that supersede those. Null before format 5
   */
  record Releases(List<OfficeRelease> offices, @Nullable Boolean isDelta) {}

  public ReleaseExchange(Replication replication, Rpc rpc) {
    this.replication = replication;
    this.rpc = rpc;
    rpc.register(ENDPOINT, (senderId, request) -> handleRequest(request));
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
      OfficeReleases.writeReleases(connection, listChanges(current, storedReleases));
      storedReleases = current;
    }
  }

  private static List<OfficeRelease> listChanges(
      Map<Integer, OfficeRelease> current, Map<Integer, OfficeRelease> earlier) {
    return current.values().stream()
        .filter(entry -> !entry.equals(earlier.get(entry.officeId())))
        .toList();
  }

  private synchronized Releases handleRequest(Releases request) {
    mergeReleases(request.offices());
    return new Releases(
        Boolean.TRUE.equals(request.isDelta())
            ? request.offices().stream()
                .filter(entry -> !entry.equals(releases.get(entry.officeId())))
                .map(entry -> Objects.requireNonNull(releases.get(entry.officeId())))
                .toList()
            : List.copyOf(releases.values()),
        request.isDelta());
  }

  private synchronized void mergeReleases(List<OfficeRelease> entries) {
    for (OfficeRelease entry : entries) {
      releases.merge(entry.officeId(), entry, (old, other) -> other.supersedes(old) ? other : old);
    }
  }

  synchronized Map<Integer, OfficeRelease> announceRelease(List<String> missingFeatures) {
    int officeId = replication.getOfficeId();
    OfficeRelease known = releases.get(officeId);
    OfficeRelease own =
        new OfficeRelease(
            officeId,
            known == null ? 0 : known.generation(),
            FormatVersion.CURRENT,
            FormatVersion.RELEASE,
            missingFeatures);
    if (!own.equals(known)) {
      releases.put(officeId, own.incrementGeneration());
    }
    List<Integer> receiverIds = replication.getConnectedIds();
    sentReleases.keySet().retainAll(receiverIds);
    Map<Integer, OfficeRelease> current = getReleases();
    receiverIds.forEach(receiverId -> sendReleases(receiverId, current));
    return current;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  private void sendReleases(int receiverId, Map<Integer, OfficeRelease> current) {
    Map<Integer, OfficeRelease> sent = sentReleases.put(receiverId, current);
    List<OfficeRelease> changes = listChanges(current, sent == null ? Map.of() : sent);
    if (!changes.isEmpty()) {
      rpc.callAsync(receiverId, ENDPOINT, new Releases(changes, sent != null), CALL_TIMEOUT)
          .whenComplete((reply, failure) -> handleReply(receiverId, reply));
    }
  }

  private synchronized void handleReply(int receiverId, @Nullable Releases reply) {
    if (reply != null) {
      mergeReleases(reply.offices());

    } else {
      sentReleases.remove(receiverId);
    }
  }
}
