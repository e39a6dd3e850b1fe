package org.rowship.coordination.migration;

import com.google.common.collect.Comparators;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes migrations between neighbors, upwards too, so that a restored office gets them back. An
 * agent states its last version when it starts, and sends the next migration to whoever has fewer.
 */
final class MigrationExchange {
  private static final Logger LOG = LoggerFactory.getLogger(MigrationExchange.class);
  private static final Endpoint<Offer, Reply> ENDPOINT =
      new Endpoint<>("migration/offer", Offer.class, Reply.class);
  private static final Duration MIN_CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_CALL_TIMEOUT = Duration.ofMinutes(1);
  private static final int SLOWEST_CHARACTERS_PER_SECOND = 4000;

  private final Runnable onArrival;
  private final Replication replication;
  private final Rpc rpc;
  private final Map<Integer, Integer> versionsByNeighbor = new HashMap<>();
  private final Map<Integer, CompletableFuture<Reply>> callsByNeighbor = new HashMap<>();

  /** Doubles after each failed call, until it exceeds the link's round trip. */
  private final Map<Integer, Duration> timeoutsByNeighbor = new HashMap<>();

  private final Map<Integer, Set<Long>> offeredOriginsByParent = new HashMap<>();

  /** Only a child of format 4 or later sends {@code runningOrigins}, for {@link FirstRunProof}. */
  record Offer(
      int lastVersion,
      int lastId,
      @Nullable Migration migration,
      @Nullable Set<Long> runningOrigins) {}

  record Reply(int lastVersion) {}

  MigrationExchange(Replication replication, Rpc rpc, Runnable onArrival) {
    this.onArrival = onArrival;
    this.replication = replication;
    this.rpc = rpc;
  }

  void registerEndpoint(ConnectionPool pool) {
    rpc.register(
        ENDPOINT,
        (senderId, offer) -> pool.call(connection -> receiveOffer(connection, senderId, offer)));
  }

  synchronized void sendOffers(Connection connection) throws SQLException {
    int lastVersion = MigrationStore.readLastVersion(connection);
    Set<Integer> neighborIds = new LinkedHashSet<>(replication.getRoute().getAllNeighborIds());
    if (replication.isHeadOffice()) {
      // MigrationIssuer awaits the version of each office that can have had a link to it.
      neighborIds.addAll(
          replication.getTopology().getCandidateNeighborIds(replication.getOfficeId()));
    }
    for (int neighborId : neighborIds) {
      CompletableFuture<Reply> call = callsByNeighbor.get(neighborId);
      if (call != null && !call.isDone()) {
        // A broken link has dropped the request or its reply.
        if (!replication.hasLinkToward(neighborId)) {
          call.cancel(false);
        }
        continue;
      }
      boolean hasFailed = call != null && call.isCompletedExceptionally();
      if (call != null && !hasFailed) {
        recordVersion(connection, neighborId, call.join().lastVersion(), lastVersion);
      }
      callsByNeighbor.remove(neighborId);
      Duration baseTimeout = timeoutsByNeighbor.getOrDefault(neighborId, MIN_CALL_TIMEOUT);
      if (!replication.hasLinkToward(neighborId)) {
        timeoutsByNeighbor.remove(neighborId);
        offeredOriginsByParent.remove(neighborId);
        continue;
      } else if (hasFailed) {
        baseTimeout = Comparators.min(baseTimeout.multipliedBy(2), MAX_CALL_TIMEOUT);
        timeoutsByNeighbor.put(neighborId, baseTimeout);
      }
      Integer version = versionsByNeighbor.get(neighborId);
      Set<Long> origins =
          neighborId == replication.getParentId()
              ? MigrationStore.readRunningOrigins(connection)
              : null;
      boolean hasNewOrigins =
          origins != null && !origins.equals(offeredOriginsByParent.put(neighborId, origins));
      if (version == null || version != lastVersion || hasNewOrigins || hasFailed) {
        // After a failure the link is probed first, so that an outage queues no large messages.
        Migration next =
            version == null || version >= lastVersion || hasFailed
                ? null
                : MigrationStore.readMigration(connection, version + 1);
        Duration timeout =
            baseTimeout.plusSeconds(
                next == null ? 0 : next.change().script().length() / SLOWEST_CHARACTERS_PER_SECOND);
        Offer offer =
            new Offer(lastVersion, MigrationStore.readId(connection, lastVersion), next, origins);
        callsByNeighbor.put(neighborId, rpc.callAsync(neighborId, ENDPOINT, offer, timeout));
      }
    }
  }

  private synchronized Reply receiveOffer(Connection connection, int senderId, Offer offer)
      throws SQLException {
    if (!replication.getCandidateNeighborIds().contains(senderId)) {
      throw new IllegalArgumentException("office " + senderId + " is not a neighbor");
    }
    int lastVersion = MigrationStore.readLastVersion(connection);
    if (offer.lastVersion() <= lastVersion) {
      checkSameHistory(connection, senderId, offer.lastVersion(), offer.lastId());
    }
    if (offer.runningOrigins() != null) {
      MigrationStore.recordRunningOrigins(connection, senderId, offer.runningOrigins());
    }
    Migration migration = offer.migration();
    if (migration != null && storeIfNext(connection, senderId, migration)) {
      lastVersion++;
    }
    recordVersion(connection, senderId, offer.lastVersion(), lastVersion);
    return new Reply(lastVersion);
  }

  /** Returns whether {@code migration} had the next version and was stored. */
  synchronized boolean storeIfNext(Connection connection, int senderId, Migration migration)
      throws SQLException {
    int lastVersion = MigrationStore.readLastVersion(connection);
    if (migration.version() != lastVersion + 1) {
      return false;
    }
    checkSameHistory(connection, senderId, lastVersion, migration.previousId());
    MigrationStore.insertMigration(connection, migration);
    onArrival.run();
    return true;
  }

  private void checkSameHistory(Connection connection, int senderId, int version, int id)
      throws SQLException {
    if (MigrationStore.readId(connection, version) != id) {
      String cause =
          "migration %d differs from that of %s, because a restored head office has reused the number; rebuild the offices of one side"
              .formatted(version, replication.getTopology().getName(senderId));
      if (MigrationStore.recordFailure(connection, cause)) {
        LOG.error(cause);
      }
      throw new IllegalStateException(cause);
    }
  }

  private void recordVersion(Connection connection, int neighborId, int version, int ownVersion)
      throws SQLException {
    versionsByNeighbor.put(neighborId, version);
    if (version <= ownVersion) {
      Sql.update(
          connection,
          "INSERT INTO rowship.migration_sync VALUES (?, ?) ON CONFLICT (neighbor_id) DO UPDATE SET origin = excluded.origin",
          neighborId,
          replication.getOrigin());
    }
  }
}
