package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;
import org.rowship.storage.log.ChunkWriter;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.VersionVectorStore;

/**
 * Builds the states that peers request, and keeps each until it is merged, so a transfer can
 * resume.
 */
public final class SnapshotSender {
  private final int officeId;
  private final Database database;
  private final LogWriter writer;
  private final TaskGroup tasks;

  /** One state is built at a time, so peers that need the same one share it. */
  private final Lock lock = new ReentrantLock();

  public SnapshotSender(int officeId, Database database, LogWriter writer, TaskGroup tasks) {
    this.officeId = officeId;
    this.database = database;
    this.writer = writer;
    this.tasks = tasks;
  }

  /**
   * Passes to {@code consumer}, on another thread, a state for a peer that has {@code applied}. A
   * large state is also passed several times while it is incomplete.
   */
  public void prepareSnapshot(
      int peerId, VersionVector applied, Consumer<SnapshotHeader> consumer) {
    tasks.start(
        "state-builder-" + peerId,
        () -> {
          lock.lockInterruptibly();
          try (Connection connection = database.connect(tasks)) {
            consumer.accept(findOrBuildSnapshot(connection, peerId, applied, consumer));
          } finally {
            lock.unlock();
          }
        });
  }

  /** Returns the number of replicated rows, from the server's statistics. */
  public long estimateRowCount() throws SQLException {
    try (Connection connection = database.connect(tasks)) {
      return Sql.queryOne(
          connection,
          """
          SELECT sum(greatest(c.reltuples::int8, pg_stat_get_live_tuples(c.oid)))::int8
          FROM rowship.replicated_table t JOIN pg_class c ON t.relation IN (c.oid, pg_partition_root(c.oid)) WHERE c.relkind = 'r'
          """,
          row -> row.getLong(1));
    }
  }

  /** Deletes the states that are merged, or whose receiver is no longer a neighbor. */
  public void deleteFinishedSnapshots(Connection connection, Marks marks, List<Integer> neighborIds)
      throws SQLException {
    for (int peerId : readPeerIds(connection)) {
      if (lock.tryLock()) {
        try {
          for (SnapshotHeader header : readState(connection, peerId)) {
            if (!neighborIds.contains(peerId)
                || marks.get(peerId).versionVector().containsAll(header.covered())) {
              deleteSnapshot(connection, peerId);
            }
          }
        } finally {
          lock.unlock();
        }
      }
    }
  }

  private SnapshotHeader findOrBuildSnapshot(
      Connection connection, int peerId, VersionVector applied, Consumer<SnapshotHeader> progress)
      throws SQLException, InterruptedException {
    for (SnapshotHeader header : readState(connection, peerId)) {
      if (applied.containsAll(header.since()) && !applied.containsAll(header.covered())) {
        return header;
      }
    }
    deleteSnapshot(connection, peerId);
    SnapshotHeader shared = shareSnapshot(connection, peerId, applied);
    if (shared != null) {
      return shared;
    }
    SnapshotHeader header =
        new SnapshotBuilder(connection, new ChunkWriter(writer, officeId), applied, progress)
            .build();
    Sql.update(
        connection,
        "INSERT INTO rowship.outgoing_state VALUES (?, ?, ?)",
        peerId,
        header.chunkedPayload().id(),
        header.encode(new Encoder()).toByteArray());
    return header;
  }

  /**
   * Gives {@code peerId} another peer's state, if that is for the same version vector and not
   * outdated.
   */
  private static @Nullable SnapshotHeader shareSnapshot(
      Connection connection, int peerId, VersionVector applied) throws SQLException {
    VersionVector logStart = VersionVectorStore.LOG_START.read(connection);
    for (int otherId : readPeerIds(connection)) {
      for (SnapshotHeader header : readState(connection, otherId)) {
        if (header.since().equals(applied)
            && header.covered().containsAll(logStart)
            && Sql.update(
                    connection,
                    "INSERT INTO rowship.outgoing_state SELECT ?, parcel_id, header FROM rowship.outgoing_state WHERE peer_id = ? FOR SHARE",
                    peerId,
                    otherId)
                == 1) {
          return header;
        }
      }
    }
    return null;
  }

  private static List<Integer> readPeerIds(Connection connection) throws SQLException {
    return Sql.query(
        connection, "SELECT peer_id FROM rowship.outgoing_state", row -> row.getInt(1));
  }

  private static List<SnapshotHeader> readState(Connection connection, int peerId)
      throws SQLException {
    return Sql.query(
        connection,
        "SELECT header FROM rowship.outgoing_state WHERE peer_id = ?",
        row -> SnapshotHeader.decode(new Decoder(row.getBytes(1))),
        peerId);
  }

  private static void deleteSnapshot(Connection connection, int peerId) throws SQLException {
    Sql.update(
        connection,
        """
        WITH deleted AS (DELETE FROM rowship.outgoing_state WHERE peer_id = ? RETURNING peer_id, parcel_id)
        DELETE FROM rowship.part WHERE parcel_id = (SELECT parcel_id FROM deleted d WHERE NOT EXISTS (
          SELECT FROM rowship.outgoing_state s WHERE s.parcel_id = d.parcel_id AND s.peer_id <> d.peer_id))
        """,
        peerId);
  }
}
