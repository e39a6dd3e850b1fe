package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.sql.Connection;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/** Token calls for the rows of {@code table add --token} that the head office has not applied. */
class AddedRowTokensIT {
  private static final String OFFICES =
      "head: {id: 1}\nwest: {id: 2, parent: head}\neast: {id: 3, parent: head}";
  private static final String SCHEMA =
      """
      CREATE TABLE note (id int PRIMARY KEY, size int);
      CREATE TABLE rate (id int PRIMARY KEY, price int NOT NULL);
      CREATE TABLE fee (id int PRIMARY KEY, price int NOT NULL);
      CREATE TABLE toll (id int PRIMARY KEY, price int NOT NULL)
      """;
  private static final String OPEN_CONFLICT_COUNT =
      "SELECT count(*) FROM rowship.conflict WHERE state = 'open'";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(OFFICES, "note: {}", SCHEMA).withSeed("INSERT INTO note VALUES (1, 0)");

  private final TokenClient head = new TokenClient(cluster, "head");
  private final TokenClient west = new TokenClient(cluster, "west");
  private final TokenClient east = new TokenClient(cluster, "east");

  @Test
  void callWaitsUntilTheHeadOfficeHasTheRequestersRow() throws Exception {
    west.execute("INSERT INTO rate VALUES (7, 100)");
    try (Connection locker = cluster.connect("head")) {
      addTableWithoutWest("rate");
      Sql.execute(locker, "BEGIN; SELECT FROM note FOR UPDATE");
      west.execute("UPDATE note SET size = size + 1");
      cluster.healLink("west");
      waitUntilProtected("west", "rate");
      west.acquire("rate", formatKeys(8));
      west.assertTimesOut("rate", formatKeys(7), "{\"id\": 7}");
    }
    west.acquire("rate", formatKeys(7));
    west.execute("UPDATE rate SET price = price + 1");
    cluster.waitUntilConverged();

    assertThat(cluster.queryStrings("east", "SELECT price FROM rate")).containsExactly("101");
    assertThat(
            cluster.queryLong(
                "head", "SELECT count(*) FROM rowship.conflict WHERE table_name ~ 'rate'"))
        .isZero();
  }

  @Test
  void holderRestoresTheRowsThatArriveAfterItsCall() throws Exception {
    west.execute("INSERT INTO fee SELECT id, 100 FROM generate_series(1, 700) id");
    west.execute(
        """
        CREATE TABLE fee_note AS SELECT id FROM fee;
        CREATE FUNCTION delete_notes() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN DELETE FROM public.fee_note WHERE id = OLD.id; RETURN NULL; END';
        CREATE TRIGGER delete_notes AFTER DELETE ON fee FOR EACH ROW EXECUTE FUNCTION delete_notes();
        ALTER TABLE fee ENABLE ALWAYS TRIGGER delete_notes
        """);
    addTableWithoutWest("fee");
    waitUntilProtected("east", "fee");
    east.acquire("fee", formatKeys(IntStream.rangeClosed(1, 700).toArray()));
    head.acquire("fee", formatKeys(1));
    east.execute("INSERT INTO fee VALUES (2, 5); DELETE FROM fee WHERE id = 2");
    cluster.healLink("west");

    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(office, "SELECT (count(*), sum(price)) FROM fee", "(699,69900)");
      cluster.waitUntilValue(
          office,
          "SELECT string_agg(row_key ->> 'id', ' ') FROM rowship.conflict WHERE state = 'open' AND table_name ~ 'fee'",
          "2");
    }
    assertThat(cluster.queryLong("west", "SELECT count(*) FROM fee_note WHERE id <> 2"))
        .isEqualTo(699);
    head.execute("UPDATE fee SET price = 1 WHERE id = 1");
    head.assertRefused("UPDATE fee SET price = 1 WHERE id = 3", "east holds");
    east.execute("UPDATE fee SET price = 1 WHERE id = 3");
    cluster.waitUntilConverged();
  }

  @Test
  void firstTokenWaitsForTheTransactionThatAppliesTheRow() throws Exception {
    west.execute("INSERT INTO toll VALUES (1, 100), (2, 100)");
    // At its lock timeout, the apply transaction would roll back and release row 1.
    cluster.executeAsAdmin(
        "head",
        "ALTER TABLE toll ADD CHECK (id <> 2 OR set_config('lock_timeout', '0', true) || pg_advisory_xact_lock_shared(42)::text IS NOT NULL)");
    try (Connection locker = cluster.connect("head")) {
      addTableWithoutWest("toll");
      waitUntilProtected("east", "toll");
      Sql.execute(locker, "SELECT pg_advisory_lock(42)");
      cluster.healLink("west");
      cluster.waitUntilValue(
          "head", "SELECT count(*) FROM pg_locks WHERE objid = 42 AND NOT granted", 1);
      east.acquire("toll", formatKeys(3));
      east.assertTimesOut("toll", formatKeys(1), "{\"id\": 1}");
    }
    east.acquire("toll", formatKeys(1));
    cluster.waitUntilValue("east", "SELECT count(*) FROM toll", 2);
    head.assertRefused("UPDATE toll SET price = 1 WHERE id = 1", "east holds");
  }

  @Test
  void upgradeRestoresARowThatFormat2HasLost() throws Exception {
    try (TestCluster released =
        new TestCluster(OFFICES, "note: {}", SCHEMA).startReleased(ReleasedVersion.FORMAT_2)) {
      released.execute("west", "INSERT INTO rate VALUES (7, 100)");
      released.cutLink("west");
      released
          .runReleasedCommand("table", "add", "rate", "--token", "--assume-current")
          .assertSuccess();
      released.waitUntilValue(
          "east",
          "SELECT count(*) FROM rowship.replicated_table WHERE relation = 'rate'::regclass",
          1);
      new TokenClient(released, "east").acquire("rate", formatKeys(7));
      released.healLink("west");
      released.waitUntilValue("east", OPEN_CONFLICT_COUNT, 1);
      released.upgradeAllOffices();

      released.waitUntilValue(
          "west", "SELECT (max(price), max(_token_holder)) FROM rate", "(100,3)");
      released.waitUntilValue("head", OPEN_CONFLICT_COUNT, 0);
    }
  }

  private static void addTableWithoutWest(String table) throws Exception {
    cluster.cutLink("west");
    cluster.runCommand("table", "add", table, "--token", "--assume-current").assertSuccess();
  }

  private static void waitUntilProtected(String office, String table) {
    cluster.waitUntilValue(
        office,
        "SELECT count(*) FROM rowship.replicated_table WHERE relation = '%s'::regclass"
            .formatted(table),
        1);
  }
}
