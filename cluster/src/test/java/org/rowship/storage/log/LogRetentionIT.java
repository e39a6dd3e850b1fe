package org.rowship.storage.log;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Delivered segments leave the log. */
class LogRetentionIT {
  private static final String INSERT_4_MB =
      "INSERT INTO item SELECT rowship.next_key(), (SELECT string_agg(md5(random()::text || i || j), '') FROM generate_series(1, 250) j) FROM generate_series(1, 1000) i";
  private static final String CHUNK_COUNT =
      "SELECT count(*) FROM rowship.part WHERE source = rowship.get_office_id()";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}\nretired: {id: 3, parent: head}",
          "item: {}",
          "CREATE TABLE item (id bigint PRIMARY KEY, body text)");

  @Test
  void deletesTransactionAboveRecentBytes() throws Exception {
    cluster.executeAsAdmin("depot", "UPDATE rowship.retention SET recent_log_bytes = 1000000");
    cluster.execute("depot", INSERT_4_MB);
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE _origin >> 48 = 2", 1000);
    cluster.waitUntilValue("depot", CHUNK_COUNT, 0);
  }

  @Test
  void deletesSegmentsThatRetiredOfficeHasHandedOver() throws Exception {
    cluster.kill("retired", ProcessKind.AGENT);
    cluster.executeAsAdmin("retired", "UPDATE rowship.retention SET recent_log_age = '0'");
    cluster.execute("retired", INSERT_4_MB);
    cluster.runCommand("office", "retire", "retired").assertSuccess();
    long rowCount = cluster.queryLong("head", "SELECT count(*) FROM item");
    cluster.start("retired", ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT count(*) FROM item", rowCount + 1000);
    cluster.waitUntilValue("retired", CHUNK_COUNT, 0);
    Waits.waitUntilAsserted(
        () -> cluster.runCommand("uninstall", "--dry-run", "--office", "retired").assertSuccess());
  }
}
