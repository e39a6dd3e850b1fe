package org.rowship.operations.verify;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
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
import org.rowship.storage.catalog.Catalog;

/** Answers the requests of comparisons, and forwards those of a local command. */
public final class VerifyService {
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);

  private final Replication replication;
  private final OpenSnapshots snapshots;
  private final RepairService repairs;
  private final Rpc rpc;
  private final AdminServer admin;
  private final TaskGroup tasks;

  public VerifyService(
      Database database,
      Replication replication,
      Supplier<Catalog> catalogs,
      Applier applier,
      Rpc rpc,
      AdminServer admin,
      TaskGroup tasks) {
    this.replication = replication;
    snapshots = new OpenSnapshots(database, replication, catalogs);
    repairs = new RepairService(rpc, applier);
    this.rpc = rpc;
    this.admin = admin;
    this.tasks = tasks;
  }

  public void start() {
    tasks.register(snapshots);
    tasks.register(
        admin.register(
            VerifyProtocol.GET_NETWORK,
            request -> new VerifyProtocol.Network(replication.getTopology().getActiveOffices())));
    serveEndpoint(VerifyProtocol.OPEN, (senderId, target) -> snapshots.openSnapshot(target));
    serveEndpoint(
        VerifyProtocol.CLOSE, (senderId, target) -> snapshots.closeSnapshot(target.snapshotId()));
    serveEndpoint(
        VerifyProtocol.RENEW,
        (senderId, target) -> {
          snapshots.renewLease(target);
          return new Json.Empty();
        });
    serveSnapshot(VerifyProtocol.DESCRIBE, (snapshot, target) -> snapshot.describeSchema());
    serveSnapshot(VerifyProtocol.SCAN, OfficeSnapshot::scanTable);
    serveSnapshot(VerifyProtocol.EXTRACT, (snapshot, request) -> snapshot.extract(request.keys()));
    serveSnapshot(
        VerifyProtocol.GET_SUMS, (snapshot, request) -> snapshot.getSums(request.indexes()));
    serveSnapshot(
        VerifyProtocol.SELECT,
        (snapshot, request) -> {
          snapshot.selectBuckets(request.indexes());
          return new Json.Empty();
        });
    serveSnapshot(
        VerifyProtocol.FETCH, (snapshot, request) -> snapshot.fetchBuckets(request.indexes()));
    serveSnapshot(
        VerifyProtocol.LOOK_UP,
        (snapshot, request) ->
            new VerifyProtocol.Digests(
                snapshot
                    .getQueries()
                    .withoutRange()
                    .readDigests(snapshot.getConnection(), request.keys())));
    serveSnapshot(
        VerifyProtocol.FORMAT_KEYS,
        (snapshot, request) ->
            new VerifyProtocol.Texts(
                snapshot.getQueries().formatKeys(snapshot.getConnection(), request.keys())));
    serveSnapshot(VerifyProtocol.READ_HEADS, RepairService::readHeads);
    for (var endpoint : List.of(VerifyProtocol.REPAIR, VerifyProtocol.MERGE)) {
      serveEndpoint(
          endpoint,
          (senderId, request) ->
              repairs.repairRows(
                  snapshots.renewLease(request.target()).getScannedSchemaVersion(), request));
    }
    tasks.startPeriodic("verify-expiry", EXPIRY_INTERVAL, snapshots::closeExpiredSnapshots);
  }

  private <Q extends VerifyProtocol.Request, R> void serveEndpoint(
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

  private <Q extends VerifyProtocol.Request, R> void serveSnapshot(
      Endpoint<Q, R> endpoint, OpenSnapshots.Handler<Q, R> handler) {
    serveEndpoint(endpoint, (senderId, request) -> snapshots.handleRequest(request, handler));
  }
}
