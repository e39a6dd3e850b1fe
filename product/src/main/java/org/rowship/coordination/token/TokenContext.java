package org.rowship.coordination.token;

import com.google.common.base.Ticker;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.rowship.core.token.ContinuityProof;
import org.rowship.core.token.WaitCause;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.routing.Router;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogCache;

/**
 * The parts of an agent's session that the token service uses.
 *
 * @param isRetired whether the office has learned of its retirement in this session
 */
public record TokenContext(
    Database database,
    ConnectionPool pool,
    CatalogCache catalogs,
    Replication replication,
    Router router,
    Rpc rpc,
    TaskGroup tasks,
    Applier applier,
    TokenGate gate,
    ContinuityProof continuity,
    LinkRecordFile linkRecord,
    BooleanSupplier isRetired) {
  /** Opens a connection that closes with the session. */
  Connection openConnection() throws SQLException {
    return database.connect(tasks);
  }

  ResumptionStore createResumptionStore(Connection connection) {
    return new PostgresResumptionStore(connection, replication.getOrigin());
  }

  /** Returns this session's suspension, which asks and answers other offices by RPC. */
  Suspension startSuspension(Connection connection) throws SQLException {
    ResumptionStore store = createResumptionStore(connection);
    Suspension suspension =
        new Suspension(
            store,
            replication,
            continuity,
            officeId ->
                rpc.callAsync(officeId, RecoveryCheck.REPORT, true, RecoveryCheck.REQUEST_TIMEOUT),
            Ticker.systemTicker(),
            ThreadLocalRandom.current().nextLong());
    rpc.register(RecoveryCheck.REPORT, (senderId, request) -> suspension.createReport());
    suspension.updateState(store, List.of());
    return suspension;
  }

  Catalog getCatalog() {
    return catalogs.get();
  }

  /** Names the office that a channel waits for, if a transfer has stopped that channel. */
  String describeCause(WaitCause cause) {
    int officeId =
        cause.kind() == WaitCause.Kind.IN_TRANSIT
            ? gate.getBlockingChannel(cause.officeId(), replication.getAppliedVersionVector())
            : cause.officeId();
    return new WaitCause(cause.kind(), officeId).describe(replication.getTopology()::getName);
  }

  int getManagerId() {
    return replication.getTopology().getHead().id();
  }
}
