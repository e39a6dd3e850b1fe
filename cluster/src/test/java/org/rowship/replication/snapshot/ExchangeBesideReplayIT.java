package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** An exchange finishes although another channel keeps making writes that cannot be mirrored. */
class ExchangeBesideReplayIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              SnapshotFixtures.OFFICES + "yard: {id: 3, parent: depot}\n",
              "item: {}\nnote: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, slot int UNIQUE DEFERRABLE, version int DEFAULT 0);
              CREATE TABLE note (id bigint PRIMARY KEY);
              """)
          .withSeed("INSERT INTO item SELECT i, i FROM generate_series(1, 40000) i");

  /** The mirror cannot write a table with a deferrable constraint while rows trade its values. */
  @Test
  void pausesReplayUntilExchanged() throws Exception {
    cluster.waitUntilFirstCopyCleanedUp("depot");
    SnapshotFixtures.withholdChanges(cluster, "UPDATE item SET version = 1 WHERE id > 100");
    AtomicBoolean isStopped = new AtomicBoolean();
    FutureTask<Void> writes =
        new FutureTask<>(
            () -> {
              try (Connection yard = cluster.connect("yard");
                  Connection depot = cluster.connect("depot")) {
                while (!isStopped.get()) {
                  Sql.execute(yard, "UPDATE item SET slot = slot % 11 + 1 WHERE id <= 11");
                  // An office without writers would soon prefer the merge in place.
                  Sql.execute(depot, "INSERT INTO note VALUES (rowship.next_key())");
                  Thread.sleep(10);
                }
              }
              return null;
            });
    new Thread(writes).start();
    try {
      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilValue("depot", "SELECT version FROM item WHERE id = 40000", 1);
    } finally {
      isStopped.set(true);
    }
    writes.get();
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
  }
}
