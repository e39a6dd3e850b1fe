package org.rowship.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.process.Commands;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Faults that raise no error are reported by {@code status} and {@code doctor}. */
class HiddenFaultIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY)");

  @Test
  void statusWarnsOfAStalledWalSender() throws Exception {
    cluster.runCommand("wait").assertSuccess();
    String senderPid = cluster.queryString("depot", "SELECT active_pid FROM pg_replication_slots");
    Commands.runCommand("kill", "-STOP", senderPid);
    try {
      cluster.execute("depot", "INSERT INTO item VALUES (1)");
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.runCommand("status").stdout())
                  .contains("capture has not advanced", "process " + senderPid));
    } finally {
      Commands.runCommand("kill", "-CONT", senderPid);
    }
    Waits.waitUntilAsserted(() -> cluster.runCommand("status").assertSuccess());
  }

  @Test
  void doctorNamesAMissingEventTriggerAndItsRemedy() throws Exception {
    cluster.executeAsAdmin("depot", "DROP EVENT TRIGGER rowship_guard_drop");
    assertThat(cluster.runCommand("doctor", "--office", "depot").assertFailure("").stdout())
        .contains("missing: rowship_guard_drop", "rowship upgrade");
    cluster.runCommand("upgrade", "--office", "depot").assertSuccess();
    assertThat(cluster.runCommand("doctor", "--office", "depot").stdout())
        .doesNotContain("missing");
  }
}
