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
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.apply.ApplyFailure;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.log.ChannelStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets aside the rows that violate a migration's constraint or a check of the head office, so that
 * none blocks changes for good. Any other rejection is left to an operator, because a fault of one
 * office, such as a local index or a replica trigger, would otherwise remove valid rows from every
 * office.
 */
public final class AutomaticSetAside {
  public static final Duration INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(AutomaticSetAside.class);

  /** The other sources are office IDs. */
  private static final int MIGRATION_SOURCE_ID = -1;

  /** The violations of NOT NULL and CHECK. */
  private static final String CHECK_VIOLATION_STATES = "23502|23514";

  private final SetAsideService service;
  private final Replication replication;
  private final ConnectionPool pool;
  private final SetAsideSchedule schedule = new SetAsideSchedule();

  public AutomaticSetAside(SetAsideService service, Replication replication, ConnectionPool pool) {
    this.service = service;
    this.replication = replication;
    this.pool = pool;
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
              ? service.setMigrationRowsAside()
              : setChangesAside(sourceId);
      if (result.rowCount() > 0) {
        LOG.warn(
            "set aside {} rejected rows, which 'rowship conflict list' shows; the first is in {}: {}",
            result.rowCount(),
            result.rows().get(0).tableName(),
            result.rows().get(0).cause());
      }
      return result.rowCount() > 0;
    } catch (SQLException | IllegalArgumentException e) {
      LOG.warn("setting rejected rows aside failed, and will be repeated: {}", e.getMessage());
      return false;
    }
  }

  private SetAsideService.Result setChangesAside(int sourceId)
      throws SQLException, InterruptedException {
    SetAsideService.Result result = new SetAsideService.Result(0, List.of());
    if (pool.call(connection -> MigrationStore.lacksConstraints(connection, sourceId))) {
      result = service.setInvalidRowsAside(sourceId, SqlStates::isRowRejection);
    } else if (replication.isHeadOffice()) {
      result =
          service.setInvalidRowsAside(
              sourceId, failure -> SqlStates.hasState(failure, CHECK_VIOLATION_STATES));
    }
    if (result.rowCount() == 0) {
      LOG.warn(
          "no shared constraint explains the rejected rows of office {}, so they wait for an operator",
          sourceId);
    }
    return result;
  }

  private static Duration readDelay(Connection connection) throws SQLException {
    return Duration.ofSeconds(
        Sql.queryLong(
            connection,
            "SELECT extract(epoch FROM set_aside_delay)::bigint FROM rowship.rejection_policy"));
  }
}
