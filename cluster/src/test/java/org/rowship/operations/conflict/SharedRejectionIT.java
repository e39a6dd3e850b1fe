package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.testing.TestCluster;

/** The replica triggers of two offices refuse each update of a billed row. */
class SharedRejectionIT {
  private static final List<String> REFUSING_OFFICES = List.of("head", "hub");

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub: {id: 2, parent: head}\ndepot: {id: 3, parent: hub}",
              "item: {}",
              "CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, note text)")
          .withSeed("INSERT INTO item SELECT id, id, 'billed' FROM generate_series(1, 3) id");

  @BeforeAll
  static void addTriggers() throws Exception {
    for (String office : REFUSING_OFFICES) {
      cluster.execute(
          office,
          """
          CREATE FUNCTION refuse_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'item % is billed', OLD.id; END $$;
          CREATE TRIGGER refuse_update AFTER UPDATE ON item FOR EACH ROW WHEN (OLD.note = 'billed') EXECUTE FUNCTION refuse_update();
          ALTER TABLE item ENABLE REPLICA TRIGGER refuse_update
          """);
    }
  }

  @Test
  void setsAsideAtOneOfficeAfterTheOther() throws Exception {
    saveRefusedUpdate(1);
    for (String office : REFUSING_OFFICES) {
      cluster.runCommand("conflict", "set-aside", "--office=" + office).assertSuccess();
    }
    assertSetAside(1);
  }

  @Test
  void setsAsideAtBothOfficesConcurrently() throws Exception {
    saveRefusedUpdate(2);
    cluster.cutLink("hub");
    for (String office : REFUSING_OFFICES) {
      // The command would also call the other office, until the link's failure is detected.
      OfficeDirectory directory = OfficeDirectory.open(cluster.getOffice(office).getDirectory());
      SetAsideService.Request request = new SetAsideService.Request(directory.getOfficeId(), false);
      assertThat(
              new AdminClient(directory)
                  .call(SetAsideService.ENDPOINT, request, TestCluster.TIMEOUT)
                  .rowCount())
          .isOne();
    }
    cluster.healLink("hub");
    assertSetAside(2);
  }

  @Test
  void refusesToSetAsideTheReplacementThatTheOriginRejects() throws Exception {
    saveRefusedUpdate(3);
    cluster.execute(
        "depot",
        """
        CREATE FUNCTION refuse_undo() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no undo'; END $$;
        CREATE TRIGGER refuse_undo AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION refuse_undo();
        ALTER TABLE item ENABLE REPLICA TRIGGER refuse_undo
        """);
    // The command fails too if it meets the blocked depot.
    cluster.runCommand("conflict", "set-aside");
    waitUntilAsserted(() -> assertThat(cluster.runCommand("status").stdout()).contains("no undo"));

    cluster
        .runCommand("conflict", "set-aside")
        .assertFailure("correct or disable what rejects it at office 3");

    cluster.execute("depot", "DROP FUNCTION refuse_undo CASCADE");
    cluster.runCommand("conflict", "set-aside").assertSuccess();
    assertSetAside(3);
  }

  private static void saveRefusedUpdate(int id) throws Exception {
    cluster.waitUntilConverged();
    cluster.execute("depot", "UPDATE item SET note = 'changed' WHERE id = " + id);
    for (String office : REFUSING_OFFICES) {
      waitUntilAsserted(
          () ->
              assertThat(
                      cluster
                          .runCommand("conflict", "set-aside", "--dry-run", "--office=" + office)
                          .stdout())
                  .containsPattern(office + " .*item " + id + " is billed"));
    }
  }

  private static void assertSetAside(int id) throws Exception {
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT note FROM item WHERE id = " + id, "billed");
    assertEverywhere(
        cluster,
        "SELECT state FROM rowship.conflict WHERE losing_row ->> 'note' = 'changed' AND row_key ->> 'id' = '%s'"
            .formatted(id),
        "open");
  }
}
