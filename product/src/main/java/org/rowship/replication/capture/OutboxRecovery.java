package org.rowship.replication.capture;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.postgresql.PGConnection;
import org.postgresql.replication.ReplicationSlotInfo;
import org.rowship.core.change.Change;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.CopyReader;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.StoredChanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Captures from the outbox tables when the slot is gone, as after a restored dump or base backup.
 * {@link OutboxOrder} recovers the commit order.
 */
final class OutboxRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(OutboxRecovery.class);

  private final VersionVector captured;
  private final SegmentAssembler assembler;

  OutboxRecovery(VersionVector captured, SegmentAssembler assembler) {
    this.captured = captured;
    this.assembler = assembler;
  }

  /** Creates a slot, and captures what committed before the slot's start. */
  void replaceSlot(Connection connection, Connection replication)
      throws SQLException, InterruptedException, ExecutionException {
    LOG.warn(
        "the replication slot is missing or invalid; creating it, which waits for open transactions");
    Sql.execute(connection, "UPDATE rowship.local_state SET slot_name = NULL");
    ReplicationSlot.dropAll(connection);
    ReplicationSlotInfo slot =
        replication
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .createReplicationSlot()
            .logical()
            .withSlotName(ReplicationSlot.getName(connection))
            .withOutputPlugin(ReplicationSlot.PLUGIN)
            .make();
    connection.setAutoCommit(false);
    Sql.execute(
        connection,
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT "
            + Sql.quoteLiteral(String.valueOf(slot.getSnapshotName())));
    captureOutbox(connection);
    connection.commit();
    connection.setAutoCommit(true);
    assembler.appendAfterCommitted(List.of()).get();
    Sql.update(connection, "UPDATE rowship.local_state SET slot_name = ?", slot.getSlotName());
  }

  private void captureOutbox(Connection connection) throws SQLException, InterruptedException {
    // The outbox has no statistics, and a nested loop over it would be quadratic.
    Sql.execute(connection, "SET LOCAL enable_nestloop = off");
    CopyReader reader = new CopyReader(connection, OutboxOrder.getRowQuery());
    long previousCounter = 0;
    for (byte[] image = reader.read(); image != null; image = reader.read()) {
      long lastCounter = ByteBuffer.wrap(image).getLong(image.length - Long.BYTES);
      if (lastCounter != previousCounter) {
        assembler.commitTransaction();
        previousCounter = lastCounter;
      }
      Change change = StoredChanges.decodeRecord(image);
      if (!captured.contains(change.id())) {
        assembler.addChange(change);
      }
    }
    assembler.commitTransaction();
  }
}
