package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.proxy.LinkTraffic;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** One edit in a whole network: 1 + 6 + 33 offices on a large machine, and 1 + 2 + 4 otherwise. */
@Timeout(600)
class FanOutIT {
  private static final boolean IS_LARGE_MACHINE =
      Runtime.getRuntime().availableProcessors() >= 16
          && ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
                  .getTotalMemorySize()
              >= 48L << 30;

  /** Far more than the heartbeats and status reports that cross a link during the test. */
  private static final int PAYLOAD_BYTES = 1 << 20;

  @RegisterExtension
  static final TestCluster cluster =
      Fixtures.createCluster(IS_LARGE_MACHINE ? listOffices(6, 33) : listOffices(2, 4), "");

  @Test
  void oneInsertCrossesEachLinkOnceAndIsAppliedOnceAtEachOtherOffice() throws Exception {
    byte[] payload = new byte[PAYLOAD_BYTES];
    new Random(1).nextBytes(payload);
    Map<String, LinkTraffic> before = cluster.getCluster().getLinkTraffic();
    try (Connection connection = cluster.connect("depot-0")) {
      Sql.update(connection, "INSERT INTO event VALUES (1, NULL, ?)", (Object) payload);
    }
    cluster.waitUntilConverged();
    // An echo would precede the acknowledgements that this waits for.
    cluster.runCommand("wait").assertSuccess();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, "SELECT count(*) FROM audit"))
          .as(office)
          .isEqualTo(office.equals("depot-0") ? 0 : 1);
    }
    Map<String, LinkTraffic> after = new HashMap<>(cluster.getCluster().getLinkTraffic());
    after.remove("head");
    assertThat(after).hasSize(cluster.getOfficeNames().size() - 1);
    after.forEach(
        (office, traffic) ->
            assertThat(
                    (traffic.sumByteCounts() - before.get(office).sumByteCounts()) / PAYLOAD_BYTES)
                .as("payloads on the link of " + office)
                .isOne());
  }

  private static String listOffices(int hubCount, int depotCount) {
    StringBuilder offices = new StringBuilder("head: {id: 1}\n");
    for (int index = 0; index < hubCount; index++) {
      offices.append("hub-%d: {id: %d, parent: head}\n".formatted(index, 10 + index));
    }
    for (int index = 0; index < depotCount; index++) {
      offices.append(
          "depot-%d: {id: %d, parent: hub-%d}\n".formatted(index, 100 + index, index % hubCount));
    }
    return offices.toString();
  }
}
