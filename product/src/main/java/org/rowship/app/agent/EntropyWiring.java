package org.rowship.app.agent;

import com.google.common.base.Ticker;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.List;
import org.rowship.coordination.recovery.CloneGuard;
import org.rowship.coordination.recovery.HistoryContext;
import org.rowship.coordination.recovery.HistoryGuard;
import org.rowship.coordination.recovery.LocationHash;
import org.rowship.coordination.recovery.PostgresHistoryStore;
import org.rowship.coordination.recovery.SampleClient;
import org.rowship.operations.antientropy.AntiEntropy;
import org.rowship.operations.comparison.ComparisonService;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;

/** Creates the history checks and starts the comparison of offices. */
final class EntropyWiring {
  private static final long DISPUTE_INTERVAL_MILLIS = 2000;

  private EntropyWiring() {}

  static HistoryGuard createHistoryGuard(
      OfficeContext office, Replication replication, SampleClient client) {
    return new HistoryGuard(
        new HistoryContext(
            replication,
            office.log,
            office.marks,
            PostgresHistoryStore.createPool(office.pool),
            client,
            Ticker.systemTicker()),
        replication::captureCommitted,
        peerId -> office.writer.append(peerId, List.of(), List.of()),
        // A memory snapshot includes each generator's state, but not the timing after it.
        () ->
            new SecureRandom().nextLong()
                ^ Hashing.murmur3_128().hashLong(System.nanoTime()).asLong());
  }

  static CloneGuard startCloneGuard(OfficeContext office, Rpc rpc)
      throws IOException, SQLException {
    String location = LocationHash.readAgentLocation(office.directory);
    return CloneGuard.start(office.officeId, location, rpc, office.pool, office.tasks);
  }

  static AntiEntropy startAntiEntropy(
      OfficeContext office, Replication replication, HistoryGuard historyGuard, Rpc rpc) {
    AntiEntropy antiEntropy =
        new AntiEntropy(replication, historyGuard, office.catalogs::get, office.pool, rpc);
    office.tasks.start("anti-entropy", office.tasks.isolateFailures(antiEntropy::run));
    office.tasks.start(
        "disputes",
        office.tasks.isolateFailures(
            () -> {
              while (true) {
                historyGuard.resolveDisputes();
                Thread.sleep(DISPUTE_INTERVAL_MILLIS);
              }
            }));
    return antiEntropy;
  }

  static void start(OfficeContext office, Engine engine, Rpc rpc, AdminServer admin) {
    engine.sampleClient.start(rpc, engine.historyGuard, office.pool);
    new ComparisonService(
            office.database,
            office.pool,
            engine,
            office.catalogs::get,
            engine.getApplier(),
            rpc,
            admin,
            office.tasks)
        .start();
  }
}
