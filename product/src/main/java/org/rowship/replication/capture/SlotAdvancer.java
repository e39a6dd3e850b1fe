package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** Lets the slot advance over markers whose earlier transactions are in the log. */
final class SlotAdvancer {
  /**
   * If the agent matches {@code synchronous_standby_names}, its report releases the commits before
   * that position. So the real standbys must have confirmed them first.
   */
  private static final String AWAIT_STANDBYS =
      "SELECT set_config('synchronous_commit', 'on', true) FROM pg_stat_replication WHERE application_name = current_setting('application_name') AND sync_priority > 0";

  private final OutboxStream stream;
  private volatile long loggedLsn;
  private long confirmedLsn;

  SlotAdvancer(OutboxStream stream) {
    this.stream = stream;
  }

  void recordLogged(long lsn) {
    loggedLsn = lsn;
  }

  /** The commit of the position also flushes the log's earlier commits. */
  void run(Connection connection) throws SQLException {
    ReplicationSlot.checkFingerprint(connection);
    long lsn = loggedLsn;
    if (lsn != confirmedLsn) {
      connection.setAutoCommit(false);
      Sql.execute(connection, AWAIT_STANDBYS);
      ReplicationSlot.recordConfirmed(connection, lsn);
      connection.commit();
      stream.confirmPosition(lsn);
      confirmedLsn = lsn;
    }
  }
}
