package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A depot with a replica trigger gets a backlog from its fallback, which has no such trigger. */
class FallbackTriggerIT {
  private static final int EDIT_COUNT = 40;

  /** About 3 kB that do not compress, so that the edits form a backlog of small segments. */
  private static final String INCREMENT =
      """
      UPDATE account SET balance = balance + 1,
        padding = (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 180))
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              """
              head: {id: 1}
              hub-1: {id: 2, parent: head}
              hub-2: {id: 3, parent: head}
              depot-1: {id: 4, parent: hub-1, fallbacks: [hub-2]}
              """,
              "account: {}",
              "CREATE TABLE account (id int PRIMARY KEY, balance int, padding text);")
          .withSeed("INSERT INTO account VALUES (1, 0);");

  @Test
  void triggerSeesEachChangeOfRowThatTwoOfficesEditedInTurns() throws Exception {
    cluster.executeAsAdmin(
        "depot-1",
        """
        CREATE TABLE audit (position bigint GENERATED ALWAYS AS IDENTITY, balance int);
        GRANT ALL ON audit TO PUBLIC;
        CREATE FUNCTION record_balance() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN INSERT INTO public.audit (balance) VALUES (NEW.balance); RETURN NULL; END $$;
        CREATE TRIGGER record_balance AFTER UPDATE ON account FOR EACH ROW EXECUTE FUNCTION record_balance();
        ALTER TABLE account ENABLE ALWAYS TRIGGER record_balance;
        """);
    try (Connection head = cluster.connectAsAdmin("head")) {
      Waits.waitUntilAsserted(
          () ->
              assertThat(Sql.queryInts(head, "SELECT peer_id FROM rowship.observing_neighbor"))
                  .contains(2));
    }
    cluster.waitUntilConverged();
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.kill("hub-2", ProcessKind.AGENT);
    for (int balance = 0; balance < EDIT_COUNT; balance++) {
      String office = balance % 2 == 0 ? "head" : "hub-1";
      cluster.waitUntilValue(office, "SELECT balance FROM account", balance);
      cluster.execute(office, INCREMENT);
    }
    cluster.start("hub-2", ProcessKind.AGENT);
    cluster.waitUntilValue("hub-2", "SELECT balance FROM account", EDIT_COUNT);

    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilValue("depot-1", "SELECT balance FROM account", EDIT_COUNT);

    assertThat(cluster.queryStrings("depot-1", "SELECT balance FROM audit ORDER BY position"))
        .isEqualTo(IntStream.rangeClosed(1, EDIT_COUNT).mapToObj(String::valueOf).toList());
  }
}
