package org.rowship.operations.conflict;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.rowship.core.conflict.SetAsideSchedule;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.replication.apply.WriterCheck;
import org.rowship.replication.constraint.RejectionPolicy;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.log.ChannelStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets aside the edits that a list of writers or a retirement rejects, since no office may keep
 * them. A row that a table rejects is never set aside automatically.
 */
public final class AutomaticSetAside {
  public static final Duration INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(AutomaticSetAside.class);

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
    boolean hasLateEdits = false;
    for (ChannelStatus status : replication.getBlockedChannels()) {
      if (WriterCheck.describesViolation(status.cause())) {
        blockageIds.put(status.officeId(), status.blockedAt().toEpochMilli());
        hasLateEdits |= WriterCheck.describesLateEdit(status.cause());
      }
    }
    // Nobody can correct a late edit. The other offices wait for the head office's replacements.
    Duration delay =
        blockageIds.isEmpty() || (hasLateEdits && replication.isHeadOffice())
            ? Duration.ZERO
            : pool.call(RejectionPolicy::readDelay);
    for (int sourceId :
        schedule.findDueSources(
            blockageIds, delay, replication.isHeadOffice(), System.nanoTime())) {
      boolean hasFoundRows = trySetAside(sourceId);
      schedule.recordSearch(sourceId, hasFoundRows, System.nanoTime());
    }
  }

  private boolean trySetAside(int sourceId) throws InterruptedException {
    try {
      SetAsideService.Result result = service.setWriterViolationsAside(sourceId);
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
}
