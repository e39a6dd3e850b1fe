package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.rowship.core.token.ContinuityProof;
import org.rowship.platform.database.Database;
import org.rowship.platform.routing.Router;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.Catalog;

/**
 * The parts of an agent's session that the token service uses.
 *
 * @param isRetired whether the office has learned of its retirement in this session
 */
public record TokenContext(
    Database database,
    Supplier<Catalog> catalogs,
    Replication replication,
    Router router,
    Rpc rpc,
    TaskGroup tasks,
    TokenGate gate,
    ContinuityProof continuity,
    BooleanSupplier isRetired) {
  /** Opens a connection that closes with the session. */
  Connection openConnection() throws SQLException {
    return database.connect(tasks);
  }

  Catalog getCatalog() {
    return catalogs.get();
  }

  int getManagerId() {
    return replication.getTopology().getHead().id();
  }
}
