package org.rowship.operations.comparison;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.topology.Office;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.Catalog;

/** Answers the requests of comparisons, and forwards those of a local command. */
public final class ComparisonService {
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);

  private final ConnectionPool pool;
  private final Replication replication;
  private final OpenSnapshots snapshots;
  private final RepairService repairs;
  private final Rpc rpc;
  private final AdminServer admin;
  private final TaskGroup tasks;

  public ComparisonService(
      Database database,
      ConnectionPool pool,
      Replication replication,
      Supplier<Catalog> catalogs,
      Applier applier,
      Rpc rpc,
      AdminServer admin,
      TaskGroup tasks) {
    this.pool = pool;
    this.replication = replication;
    snapshots = new OpenSnapshots(database, pool, replication, catalogs);
    repairs = new RepairService(rpc, applier);
    this.rpc = rpc;
    this.admin = admin;
    this.tasks = tasks;
  }

  public void start() {
    tasks.register(snapshots);
    tasks.register(
        admin.register(
            ComparisonProtocol.GET_NETWORK,
            request -> new ComparisonProtocol.Network(readActiveOffices())));
    serveEndpoint(ComparisonProtocol.OPEN, (senderId, target) -> snapshots.openSnapshot(target));
    serveEndpoint(
        ComparisonProtocol.CLOSE,
        (senderId, target) -> snapshots.closeSnapshot(target.snapshotId()));
    serveEndpoint(
        ComparisonProtocol.RENEW,
        (senderId, target) -> {
          snapshots.renewLease(target);
          return new Json.Empty();
        });
    serveReads();
    for (var endpoint : List.of(ComparisonProtocol.REPAIR, ComparisonProtocol.MERGE)) {
      serveEndpoint(
          endpoint,
          (senderId, request) ->
              repairs.repairRows(snapshots.renewLease(request.target()).getQueries(), request));
    }
    tasks.startPeriodic(
        "verify-expiry", EXPIRY_INTERVAL, tasks.isolateFailures(snapshots::closeExpiredSnapshots));
  }

  private List<Office> readActiveOffices() throws SQLException {
    return pool.call(
        connection -> OfficeTable.readActiveOffices(connection, replication.getTopology()));
  }

  private void serveReads() {
    serveSnapshot(ComparisonProtocol.DESCRIBE, (snapshot, target) -> snapshot.describeSchema());
    serveSnapshot(ComparisonProtocol.SCAN, OfficeSnapshot::scanTable);
    serveSnapshot(
        ComparisonProtocol.EXTRACT, (snapshot, request) -> snapshot.extractDigests(request.keys()));
    serveSnapshot(
        ComparisonProtocol.GET_SUMS, (snapshot, request) -> snapshot.getSums(request.indexes()));
    serveSnapshot(
        ComparisonProtocol.SELECT,
        (snapshot, request) -> {
          snapshot.selectBuckets(request.indexes());
          return new Json.Empty();
        });
    serveSnapshot(
        ComparisonProtocol.FETCH, (snapshot, request) -> snapshot.fetchBuckets(request.indexes()));
    serveSnapshot(
        ComparisonProtocol.LOOK_UP,
        (snapshot, request) ->
            new ComparisonProtocol.Digests(
                snapshot
                    .getQueries()
                    .withoutRange()
                    .readDigests(snapshot.getConnection(), request.keys())));
    serveSnapshot(
        ComparisonProtocol.FORMAT_KEYS,
        (snapshot, request) ->
            new ComparisonProtocol.Texts(
                snapshot.getQueries().formatKeys(snapshot.getConnection(), request.keys())));
    serveSnapshot(ComparisonProtocol.FIND_RESOLVED, ResolvedLosers::findResolved);
    serveSnapshot(ComparisonProtocol.READ_HEADS, RepairService::readHeads);
  }

  private <Q extends ComparisonProtocol.Request, R> void serveEndpoint(
      Endpoint<Q, R> endpoint, Rpc.Handler<Q, R> handler) {
    rpc.register(endpoint, handler);
    tasks.register(
        admin.register(
            endpoint,
            request -> {
              try {
                return Transport.createForAgent(rpc).call(endpoint, request);
              } catch (RpcException e) {
                throw AdminException.createUnavailable(String.valueOf(e.getMessage()));
              }
            }));
  }

  private <Q extends ComparisonProtocol.Request, R> void serveSnapshot(
      Endpoint<Q, R> endpoint, OpenSnapshots.Handler<Q, R> handler) {
    serveEndpoint(endpoint, (senderId, request) -> snapshots.handleRequest(request, handler));
  }
}
