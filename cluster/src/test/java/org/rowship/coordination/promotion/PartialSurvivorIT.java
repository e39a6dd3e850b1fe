package org.rowship.coordination.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** The old head office's last changes survive only at an office with a subscription. */
class PartialSurvivorIT {
  @Test
  void promotionRecoversTheRowsOfAPartialOffice() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\nhub: {id: 2, parent: head}\ndepot: {id: 3, parent: hub, subscription: [10]}",
                "parcel: {scope: [site]}",
                "CREATE TABLE parcel (id int, site int, PRIMARY KEY (id, site))")
            .start()) {
      Path hubDisk = cluster.copyDisk("hub");
      cluster.start("hub", ProcessKind.BOTH);
      cluster.execute("head", "INSERT INTO parcel VALUES (1, 10), (2, 11)");
      cluster.runCommand("wait").assertSuccess();
      cluster.kill("head", ProcessKind.BOTH);
      cluster.restoreDisk("hub", hubDisk);
      cluster.start("hub", ProcessKind.BOTH);

      new PromotionNetwork(cluster).promote("hub").assertSuccess();

      cluster.runCommand("wait").assertSuccess();
      assertThat(cluster.queryStrings("hub", "SELECT id FROM parcel")).isEqualTo(List.of("1"));
    }
  }
}
