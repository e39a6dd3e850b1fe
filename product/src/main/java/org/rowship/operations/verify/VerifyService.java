package org.rowship.operations.verify;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rowship.operations.verify.VerifyProtocol.Request;
import org.rowship.operations.verify.VerifyProtocol.Target;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Database;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.progress.Replication;

/** Serves this office's snapshots, and forwards a local {@link Verifier}'s requests. */
public final class VerifyService {
  private static final int MAX_SNAPSHOT_COUNT = 4;
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(5);

  /** An abandoned snapshot would delay vacuum and DDL. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final Database database;
  private final Replication replication;
  private final Rpc rpc;
  private final RepairService repairs;
  private final AdminServer admin;
  private final TaskGroup tasks;
  private final Map<Long, OpenSnapshot> snapshots = new ConcurrentHashMap<>();

  private record OpenSnapshot(OfficeSnapshot snapshot, long usedAtNanos) {}

  @FunctionalInterface
  private interface SnapshotHandler<Q, R> {
    R handle(OfficeSnapshot snapshot, Q request) throws Exception;
  }

  public VerifyService(
      Database database,
      Replication replication,
      Applier applier,
      Rpc rpc,
      AdminServer admin,
      TaskGroup tasks) {
    this.database = database;
    this.replication = replication;
    this.rpc = rpc;
    repairs = new RepairService(rpc, applier);
    this.admin = admin;
    this.tasks = tasks;
  }

  public void start() {
    tasks.register(
        admin.register(
            VerifyProtocol.GET_NETWORK,
            request -> new VerifyProtocol.Network(replication.getTopology().getActiveOffices())));
    serve(VerifyProtocol.OPEN, (senderId, target) -> openSnapshot(target));
    serve(VerifyProtocol.CLOSE, (senderId, target) -> closeSnapshot(target.snapshotId()));
    serveSnapshot(
        VerifyProtocol.SCAN,
        (snapshot, request) -> snapshot.scan(request.tableId(), request.inTransit()));
    serveSnapshot(VerifyProtocol.EXTRACT, (snapshot, request) -> snapshot.extract(request.keys()));
    serveSnapshot(
        VerifyProtocol.GET_SUMS, (snapshot, request) -> snapshot.getSums(request.indexes()));
    serveSnapshot(
        VerifyProtocol.FETCH, (snapshot, request) -> snapshot.fetchBuckets(request.indexes()));
    serveSnapshot(
        VerifyProtocol.SELECT,
        (snapshot, request) -> {
          snapshot.selectBuckets(request.indexes());
          return new Json.Empty();
        });
    serveSnapshot(
        VerifyProtocol.FORMAT_KEYS,
        (snapshot, request) ->
            new VerifyProtocol.Texts(
                snapshot.getQueries().formatKeys(snapshot.getConnection(), request.keys())));
    serveSnapshot(VerifyProtocol.READ_HEADS, RepairService::readHeads);
    serveSnapshot(
        VerifyProtocol.REPAIR,
        (snapshot, request) -> repairs.repairRows(snapshot.getScannedSchemaVersion(), request));
    tasks.startPeriodic("verify-expiry", EXPIRY_INTERVAL, () -> closeIdleSnapshots(IDLE_TIMEOUT));
    tasks.<AutoCloseable>register(() -> closeIdleSnapshots(Duration.ZERO));
  }

  private <Q extends Request, R> void serve(Endpoint<Q, R> endpoint, Rpc.Handler<Q, R> handler) {
    rpc.register(endpoint, handler);
    tasks.register(
        admin.register(
            endpoint,
            request -> {
              Target target = request.target();
              try {
                return rpc.call(
                    target.officeId(),
                    endpoint,
                    request,
                    Duration.ofMillis(target.timeoutMillis()));
              } catch (RpcException e) {
                throw AdminException.createUnavailable(String.valueOf(e.getMessage()));
              }
            }));
  }

  private <Q extends Request, R> void serveSnapshot(
      Endpoint<Q, R> endpoint, SnapshotHandler<Q, R> handler) {
    serve(
        endpoint,
        (senderId, request) -> {
          OfficeSnapshot snapshot = useSnapshot(request.target().snapshotId());
          synchronized (snapshot) {
            R response = handler.handle(snapshot, request);
            useSnapshot(request.target().snapshotId());
            return response;
          }
        });
  }

  private OfficeSnapshot useSnapshot(long snapshotId) {
    OpenSnapshot open =
        snapshots.computeIfPresent(
            snapshotId, (id, old) -> new OpenSnapshot(old.snapshot(), System.nanoTime()));
    if (open == null) {
      throw new IllegalStateException("the snapshot has expired, or the agent has restarted");
    }
    return open.snapshot();
  }

  /**
   * Replaces any snapshot with the same ID. At the limit, it closes the one that was idle longest.
   */
  private synchronized VerifyProtocol.Snapshot openSnapshot(Target target) throws SQLException {
    if (!replication.hasRows()) {
      throw new IllegalStateException("the office does not have its first copy of the rows");
    }
    closeSnapshot(target.snapshotId());
    if (snapshots.size() >= MAX_SNAPSHOT_COUNT) {
      closeSnapshot(
          Collections.min(
                  snapshots.entrySet(),
                  Comparator.comparingLong(entry -> entry.getValue().usedAtNanos()))
              .getKey());
    }
    Connection connection = database.connect();
    try {
      OfficeSnapshot snapshot = new OfficeSnapshot(connection);
      snapshots.put(target.snapshotId(), new OpenSnapshot(snapshot, System.nanoTime()));
      return snapshot.getSummary();
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  private Json.Empty closeSnapshot(long snapshotId) throws SQLException {
    OpenSnapshot open = snapshots.remove(snapshotId);
    if (open != null) {
      open.snapshot().getConnection().close();
    }
    return new Json.Empty();
  }

  private void closeIdleSnapshots(Duration idleTime) throws SQLException {
    for (Map.Entry<Long, OpenSnapshot> entry : snapshots.entrySet()) {
      if (System.nanoTime() - entry.getValue().usedAtNanos() >= idleTime.toNanos()) {
        closeSnapshot(entry.getKey());
      }
    }
  }
}
