package org.rowship.operations.conflict;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.coordination.migration.MigrationStore;
import org.rowship.core.conflict.SetAsideSchedule;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.replication.apply.ApplyFailure;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.log.ChannelStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets aside the rows that a migration or a list of writers rejects, since no office can keep them.
 * Any other rejection is left to an operator, because one office's own constraint, index, replica
 * trigger or clock would otherwise remove valid rows from every office.
 */
public final class AutomaticSetAside {
  public static final Duration INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(AutomaticSetAside.class);

  /** The other sources are office IDs. */
  private static final int MIGRATION_SOURCE_ID = -1;

  private final SetAsideService service;
  private final Replication replication;
  private final ConnectionPool pool;
  private final Rpc rpc;
  private final SetAsideSchedule schedule = new SetAsideSchedule();

  public AutomaticSetAside(
      SetAsideService service, Replication replication, ConnectionPool pool, Rpc rpc) {
    this.service = service;
    this.replication = replication;
    this.pool = pool;
    this.rpc = rpc;
  }

  public void setDueRowsAside() throws SQLException, InterruptedException {
    Map<Integer, Long> blockageIds = new HashMap<>();
    for (ChannelStatus status : replication.getBlockedChannels()) {
      if (ApplyFailure.describesRejection(status.cause())) {
        blockageIds.put(status.officeId(), status.blockedAt().toEpochMilli());
      }
    }
    if (pool.call(MigrationStore::hasViolatingRows)) {
      blockageIds.put(
          MIGRATION_SOURCE_ID, pool.call(MigrationStore::readPendingVersion).longValue());
    }
    Duration delay =
        blockageIds.isEmpty() ? Duration.ZERO : pool.call(AutomaticSetAside::readDelay);
    for (int sourceId :
        schedule.findDueSources(
            blockageIds, delay, replication.isHeadOffice(), System.nanoTime())) {
      boolean hasFoundRows = trySetAside(sourceId);
      schedule.recordSearch(sourceId, hasFoundRows, System.nanoTime());
    }
  }

  private boolean trySetAside(int sourceId) throws InterruptedException {
    try {
      SetAsideService.Result result =
          sourceId == MIGRATION_SOURCE_ID
              ? service.setMigrationRowsAside(rpc, replication.getTopology().getHead().id())
              : setChangesAside(sourceId);
      if (result.rowCount() > 0) {
        LOG.warn(
            "set aside {} rejected rows, which 'rowship conflict list' shows; the first is in {}: {}",
            result.rowCount(),
            result.rows().get(0).tableName(),
            result.rows().get(0).cause());
      } else {
        LOG.warn(
            "the cause of the rejected rows of {} can be local to this office, so they wait for an operator",
            sourceId == MIGRATION_SOURCE_ID ? "the next migration" : "office " + sourceId);
      }
      return result.rowCount() > 0;
    } catch (SQLException | RpcException | IllegalArgumentException e) {
      LOG.warn("setting rejected rows aside failed, and will be repeated: {}", e.getMessage());
      return false;
    }
  }

  private SetAsideService.Result setChangesAside(int sourceId)
      throws SQLException, InterruptedException {
    SetAsideService.Result violations = service.setWriterViolationsAside(sourceId);
    if (violations.rowCount() > 0) {
      return violations;
    }
    int minVersion =
        pool.call(connection -> MigrationStore.findFirstUnreportedVersion(connection, sourceId));
    return minVersion == 0
        ? new SetAsideService.Result(0, List.of())
        : service.setInvalidRowsAside(sourceId, minVersion);
  }

  private static Duration readDelay(Connection connection) throws SQLException {
    return Duration.ofSeconds(
        Sql.queryLong(
            connection,
            "SELECT extract(epoch FROM set_aside_delay)::bigint FROM rowship.rejection_policy"));
  }
}
