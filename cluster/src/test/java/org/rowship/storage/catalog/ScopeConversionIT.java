package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.sql.Connection;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** The script that gives existing tables a scope. {@code DjangoSubsetIT} has the everyday edits. */
final class ScopeConversionIT {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY);
      CREATE TABLE "Order" (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, "Site's" text NOT NULL);
      CREATE TABLE "Order line" (
        id bigint PRIMARY KEY, "Order" bigint NOT NULL CONSTRAINT "line's order" REFERENCES "Order" ON DELETE CASCADE,
        previous_id bigint REFERENCES "Order line" ON DELETE SET NULL, update_count int NOT NULL DEFAULT 0) PARTITION BY RANGE (id);
      CREATE TABLE all_lines PARTITION OF "Order line" DEFAULT;
      CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.update_count = OLD.update_count + 1; RETURN NEW; END';
      CREATE TRIGGER count_update BEFORE UPDATE ON "Order line" FOR EACH ROW EXECUTE FUNCTION count_update();
      """;

  private static final String LINES =
      "SELECT concat_ws(' ', id, \"Site's\", previous_id, update_count) FROM \"Order line\" ORDER BY id";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}\ndepot: {id: 2, parent: head}", "item: {}", SCHEMA);

  @Test
  void convertsReplicatedTablesAndKeepsTheMeaningOfStatements() throws Exception {
    cluster.runCommand("table", "add", "\"Order\"", "\"Order line\"").assertSuccess();
    cluster.execute(
        "head",
        """
        INSERT INTO "Order" OVERRIDING SYSTEM VALUE VALUES (1, 'a'), (2, 'b');
        INSERT INTO "Order line" VALUES (1, 1, NULL), (2, 1, 1), (3, 2, NULL)
        """);
    String[] command = {"table", "add", "\"Order\"", "\"Order line\"", "--scope", "\"Site's\""};
    cluster.runCommand(command).assertFailure("run 'rowship table remove'");

    cluster.runCommand("table", "remove", "\"Order\"", "\"Order line\"").assertSuccess();
    cluster.waitUntilConverged();
    cluster.execute("depot", "TRUNCATE \"Order\", \"Order line\"");
    CommandResult dryRun = cluster.runCommand(ObjectArrays.concat(command, "--dry-run"));
    cluster.applyMigration(dryRun.assertSuccess().stdout()).assertSuccess();
    cluster.runCommand(command).assertSuccess();
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot", LINES)).containsExactly("1 a 0", "2 a 1 0", "3 b 0");
    assertThat(cluster.queryStrings("head", "SELECT kind FROM rowship.conflict")).isEmpty();

    cluster.execute(
        "depot",
        """
        INSERT INTO "Order" ("Site's") VALUES ('c');
        DELETE FROM "Order line" WHERE id = 1;
        INSERT INTO "Order line" VALUES (3, 2) ON CONFLICT ON CONSTRAINT "Order line_pkey" DO NOTHING
        """);
    insertLineDuringReroute();
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", LINES)).containsExactly("2 a 1", "3 d 1", "4 d 0");
  }

  /** The inserting role has no privilege on the referenced table. */
  private static void insertLineDuringReroute() throws Exception {
    cluster.executeAsAdmin(
        "depot", "CREATE ROLE scanner; GRANT INSERT ON \"Order line\" TO scanner");
    try (Connection reroute = cluster.connect("depot")) {
      reroute.setAutoCommit(false);
      Sql.execute(reroute, "UPDATE \"Order\" SET \"Site's\" = 'd' WHERE id = 2");
      FutureTask<Boolean> insert =
          new FutureTask<>(
              () -> {
                cluster.executeAsAdmin(
                    "depot", "SET ROLE scanner; INSERT INTO \"Order line\" VALUES (4, 2)");
                return true;
              });
      new Thread(insert).start();
      cluster.waitUntilValue(
          "depot",
          "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ 'VALUES .4, 2'",
          1);
      reroute.commit();
      insert.get();
    }
  }

  @Test
  void leavesTablesThatNeedADecision() throws Exception {
    cluster
        .applyMigration(
            """
            CREATE TABLE trip (id int PRIMARY KEY, site int);
            CREATE VIEW trip_site AS SELECT id, site FROM trip GROUP BY id;
            CREATE TABLE leg (id int PRIMARY KEY, trip_id int NOT NULL REFERENCES trip);
            CREATE TABLE claim (id int PRIMARY KEY, leg_id int REFERENCES leg)
            """)
        .assertSuccess();
    String[] command = {"table", "add", "trip", "leg", "claim", "--scope", " site", "--dry-run"};

    CommandResult withNull =
        cluster.runCommand(command).assertFailure("obstacles: 4, with a fix: 0");
    assertThat(withNull.stderr())
        .contains(
            "site, which allows NULL", "make it NOT NULL", "the view public.trip_site groups by");
    assertThat(withNull.stdout()).doesNotContain("ALTER");

    cluster
        .applyMigration(
            "ALTER TABLE trip ALTER site SET NOT NULL; CREATE OR REPLACE VIEW trip_site AS SELECT id, site FROM trip GROUP BY id, site")
        .assertSuccess();
    assertThat(cluster.runCommand(command).assertFailure("obstacles: 3, with a fix: 2").stdout())
        .containsPattern("NOT FIXED: the scope of table public.claim .* NOT NULL foreign key");
  }
}
