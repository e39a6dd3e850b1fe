package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.rowship.core.version.CounterBlocks;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Capture does not depend on a session's history or role, or on a user's casts. */
class CaptureSessionIT {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id bigserial PRIMARY KEY, name text);
      CREATE TABLE scan (id int PRIMARY KEY, name text);
      CREATE TYPE address AS (street text, city text);
      CREATE TYPE stage AS ENUM ('booked', 'loaded');
      CREATE DOMAIN known_address AS address NOT NULL;
      CREATE FUNCTION parse_address(line text) RETURNS address LANGUAGE sql RETURN ROW(line, 'cast')::address;
      CREATE FUNCTION parse_stage(line text) RETURNS stage LANGUAGE sql RETURN 'booked'::stage;
      CREATE CAST (text AS address) WITH FUNCTION parse_address AS ASSIGNMENT;
      CREATE CAST (text AS stage) WITH FUNCTION parse_stage;
      CREATE TABLE parcel (stage stage PRIMARY KEY, sender address, receiver known_address, documents xml[])
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}", "item: {}\nscan: {}\nparcel: {}", SCHEMA);

  @Test
  void copyThatWaitedForAnIndexLeavesInsertsLockingTheirKeys() throws Exception {
    try (Connection writer = cluster.connectAsAdmin("depot");
        Connection migrator = cluster.connect("depot")) {
      Sql.execute(migrator, "BEGIN; CREATE INDEX ON scan (lower(name))");
      FutureTask<Long> copy =
          new FutureTask<>(
              () ->
                  writer
                      .unwrap(PGConnection.class)
                      .getCopyAPI()
                      .copyIn("COPY scan (id) FROM STDIN", new StringReader("1\n")));
      new Thread(copy).start();
      cluster.waitUntilValue(
          "depot",
          "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'scan'::regclass AND NOT granted",
          "t");
      Sql.execute(migrator, "COMMIT");
      assertThat(copy.get()).isEqualTo(1);

      Sql.execute(writer, "BEGIN; INSERT INTO scan VALUES (7)");
      assertThat(
              Sql.queryLong(
                  writer,
                  """
                  SELECT count(*) FROM pg_locks JOIN rowship.replicated_table t ON t.relation = 'scan'::regclass
                  WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND pg_locks.relation = ('rowship.tombstone_' || table_id)::regclass
                  """))
          .as("the lock of the placeholder's insert")
          .isEqualTo(1);
      Sql.execute(writer, "COMMIT");
    }
  }

  @Test
  void oldSnapshotLeavesNoPlanThatIgnoresAConditionsFunction() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(
          office,
          """
          CREATE TABLE toll (id int PRIMARY KEY);
          CREATE FUNCTION get_limit() RETURNS int LANGUAGE sql IMMUTABLE RETURN 10;
          CREATE FUNCTION is_large(id int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN id > get_limit(); END'
          """);
    }
    try (Connection writer = cluster.connect("head")) {
      Sql.execute(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      cluster
          .runCommand("table", "add", "toll", "--token", "--token-condition", "public.is_large(id)")
          .assertSuccess();
      assertThatThrownBy(() -> Sql.execute(writer, "INSERT INTO toll VALUES (11)"))
          .hasMessageContaining("became replicated after this transaction began");
      Sql.execute(writer, "ROLLBACK");
      assertThat(Sql.queryLong(writer, "INSERT INTO toll VALUES (11) RETURNING _token_holder"))
          .isOne();
    }
    cluster.waitUntilConverged();
  }

  @Test
  void oldSnapshotLeavesNoPlanThatIgnoresATablesFunction() throws Exception {
    cluster.execute("head", "CREATE TABLE local_row (id int)");
    try (Connection admin = cluster.connectAsAdmin("head")) {
      Sql.execute(admin, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      cluster.execute(
          "head",
          "CREATE FUNCTION is_valid(id int) RETURNS boolean LANGUAGE sql RETURN id > 0; ALTER TABLE local_row ADD CHECK (is_valid(id))");
      Sql.execute(
          admin,
          "PREPARE planned AS SELECT rowship.has_table_functions('local_row'); EXECUTE planned; COMMIT");
      assertThat(Sql.queryBoolean(admin, "EXECUTE planned")).isTrue();
    }
  }

  @Test
  void triggerCannotWriteInTheReplicaRoleOfASubscription() throws Exception {
    cluster.execute(
        "head",
        """
        CREATE TABLE feed (name text);
        CREATE FUNCTION copy_feed() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO public.item (name) VALUES (NEW.name); RETURN NULL; END';
        CREATE TRIGGER copy_feed AFTER INSERT ON feed FOR EACH ROW EXECUTE FUNCTION copy_feed();
        ALTER TABLE feed ENABLE ALWAYS TRIGGER copy_feed
        """);
    assertThatThrownBy(
            () ->
                cluster.executeAsAdmin(
                    "head",
                    "SET session_replication_role = replica; INSERT INTO feed VALUES ('a')"))
        .hasMessageContaining("INSERT on the replicated table public.item is refused");
  }

  @Test
  void valuesBypassUsersCastsInApplyResolutionsAndMigrations() throws Exception {
    String row = "SELECT concat_ws('|', stage, sender, receiver, documents[1]::text) FROM parcel";
    String expected = "loaded|(Main,Koper)|<?xml version=\"1.0\"?>\n<a/>";
    cluster.execute(
        "depot",
        "INSERT INTO parcel VALUES ('loaded', NULL, '(Main,Koper)', ARRAY[E'<?xml version=\"1.0\"?>\\n<a/>'::xml])");
    cluster.waitUntilValue("head", row, expected);

    cluster.cutLink("depot");
    cluster.execute("depot", "UPDATE parcel SET sender = '(Dock,Split)'");
    cluster.execute(
        "head", "UPDATE parcel SET sender = '(a,b)'; UPDATE parcel SET sender = '(c,d)'");
    cluster.healLink("depot");
    cluster.waitUntilValue(
        "head", "SELECT losing_row -> 'sender' ->> 'city' FROM rowship.conflict", "Split");
    cluster.execute(
        "head", "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict");
    cluster.waitUntilConverged();
    cluster
        .applyMigration("ALTER TABLE parcel ADD UNIQUE (sender)", "--allow-constraints")
        .assertSuccess();
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryString(office, row))
          .isEqualTo(expected.replace("loaded", "loaded|(Dock,Split)"));
    }
  }

  @Test
  void advisoryLocksOfAnotherSessionDelayNoWriter() throws Exception {
    try (Connection locker = cluster.connect("depot");
        Connection writer = cluster.connect("depot");
        Connection admin = cluster.connectAsAdmin("depot")) {
      long counter = Sql.queryLong(admin, "SELECT nextval('rowship.change_counter')");
      Sql.execute(locker, "SELECT pg_advisory_lock('rowship.key_counter'::regclass::int, 0)");
      Sql.call(locker, "SELECT pg_advisory_lock(?)", CounterBlocks.LOCK_PREFIX + counter);
      Sql.execute(locker, "SELECT pg_advisory_lock('rowship.change_counter'::regclass::int, 0)");
      Sql.execute(
          writer,
          "BEGIN; SET LOCAL lock_timeout = '1 min'; INSERT INTO item (name) VALUES ('beside locks')");
      Sql.execute(locker, "SELECT pg_advisory_unlock_all()");
      assertThat(
              Sql.queryBoolean(
                  admin,
                  "SELECT count(*) > 0 FROM rowship.open_counters WHERE ? BETWEEN first_counter AND last_counter",
                  Sql.queryLong(writer, "SELECT _counter FROM item WHERE name = 'beside locks'")))
          .isTrue();
      Sql.execute(writer, "COMMIT");
    }
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE name = 'beside locks'", 1);
    cluster.execute("head", "DELETE FROM item");
    cluster.waitUntilConverged();
  }

  @Test
  void returningGivesTheStoredVersionOfADeletedKey() throws Exception {
    String insert = "INSERT INTO item SELECT generate_series(1, 3000)";
    try (Connection admin = cluster.connectAsAdmin("head")) {
      Sql.execute(admin, "INSERT INTO item SELECT generate_series(1, 3000, 7); DELETE FROM item");
      Sql.execute(admin, "SELECT setval('rowship.lookup_limit', 1)");
      assertThat(Sql.queryLongs(admin, insert + " RETURNING _version"))
          .contains(3L)
          .isEqualTo(Sql.queryLongs(admin, "SELECT _version FROM item ORDER BY id"));
      Sql.execute(admin, "DELETE FROM item");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH removed AS (DELETE FROM item WHERE id > 5000 RETURNING id) INSERT INTO item SELECT id FROM removed RETURNING _version",
        "UPDATE item SET id = id - 1 WHERE id > 5000 RETURNING _version"
      })
  void returningGivesTheStoredVersionOfAKeyThatItsStatementFrees(String statement)
      throws Exception {
    try (Connection writer = cluster.connect("head")) {
      for (String isolation : List.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")) {
        Sql.execute(writer, "DELETE FROM item; INSERT INTO item VALUES (5001), (5002), (5003)");
        Sql.execute(writer, "BEGIN ISOLATION LEVEL " + isolation);
        Sql.execute(writer, "SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off");
        assertThat(Sql.queryLongs(writer, statement))
            .hasSize(3)
            .isEqualTo(
                Sql.queryLongs(writer, "SELECT _version FROM item WHERE id >= 5000 ORDER BY id"));
        Sql.execute(writer, "COMMIT; DELETE FROM item");
      }
    }
    cluster.waitUntilConverged();
  }

  @Test
  void returningGivesTheStoredVersionOfAConcurrentlyDeletedKey() throws Exception {
    try (Connection writer = cluster.connect("head");
        Connection deleter = cluster.connect("head")) {
      Sql.execute(deleter, "INSERT INTO scan VALUES (6000)");
      Sql.execute(deleter, "BEGIN; DELETE FROM scan WHERE id = 6000");
      int writerPid = Sql.queryInt(writer, "SELECT pg_backend_pid()");
      FutureTask<Long> insert =
          new FutureTask<>(
              () -> Sql.queryLong(writer, "INSERT INTO scan VALUES (6000) RETURNING _version"));
      new Thread(insert).start();
      cluster.waitUntilValue("head", "SELECT cardinality(pg_blocking_pids(" + writerPid + "))", 1);
      Sql.execute(deleter, "COMMIT");

      assertThat(insert.get()).isEqualTo(3);
      cluster.waitUntilValue("depot", "SELECT max(_version) FROM scan WHERE id = 6000", 3);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO scan VALUES (6001) RETURNING _version",
        "INSERT INTO scan VALUES (6001) RETURNING *",
        "INSERT INTO scan VALUES (6001) ON CONFLICT DO NOTHING RETURNING 1 AS one, scan.*",
        "SELECT pg_temp.insert_deleted_key() AS _version"
      })
  void returningFailsInsteadOfGivingAVersionThatAConcurrentWriterHasPassed(String statement)
      throws Exception {
    try (Connection writer = cluster.connectAsAdmin("head");
        Connection deleter = cluster.connect("head")) {
      Sql.execute(
          writer,
          """
          CREATE FUNCTION pg_temp.insert_deleted_key(OUT version bigint) LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO scan VALUES (6001) RETURNING _version INTO version; END'
          """);
      Sql.execute(deleter, "INSERT INTO scan VALUES (6001) ON CONFLICT DO NOTHING");
      Sql.execute(
          deleter,
          "BEGIN; UPDATE scan SET name = 'a' WHERE id = 6001; DELETE FROM scan WHERE id = 6001");
      int writerPid = Sql.queryInt(writer, "SELECT pg_backend_pid()");
      FutureTask<Long> insert = new FutureTask<>(() -> Sql.queryLong(writer, statement));
      new Thread(insert).start();
      cluster.waitUntilValue("head", "SELECT cardinality(pg_blocking_pids(" + writerPid + "))", 1);
      Sql.execute(deleter, "COMMIT");

      assertThatThrownBy(insert::get).cause().extracting("SQLState").isEqualTo("40001");
      long version = Sql.queryOne(writer, statement, row -> row.getLong("_version"));
      assertThat(version)
          .isGreaterThanOrEqualTo(4)
          .isEqualTo(Sql.queryLong(writer, "SELECT _version FROM scan WHERE id = 6001"));
    }
  }

  @Test
  void returningGivesTheStoredVersionInAFunctionOfAPlainInsert() throws Exception {
    try (Connection admin = cluster.connectAsAdmin("head")) {
      Sql.execute(
          admin,
          """
          CREATE TEMP TABLE result (version bigint);
          CREATE FUNCTION pg_temp.insert_scan() RETURNS bigint LANGUAGE sql AS 'INSERT INTO scan VALUES (7000) RETURNING _version';
          INSERT INTO scan VALUES (7000); DELETE FROM scan WHERE id = 7000; SELECT setval('rowship.lookup_limit', 1)
          """);
      Sql.execute(admin, "INSERT INTO result SELECT pg_temp.insert_scan()");

      assertThat(Sql.queryLong(admin, "TABLE result")).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE item SET id = id + 100000 WHERE id = ?",
        "WITH removed AS (DELETE FROM item WHERE id = ? RETURNING id) INSERT INTO item SELECT id + 200000 FROM removed"
      })
  void serializableKeyChangeTakesNoPredicateLockOnItsNewKey(String statement) throws Exception {
    try (Connection writer = cluster.connect("head")) {
      Sql.execute(writer, "BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL enable_seqscan = off");
      Sql.execute(writer, "INSERT INTO item SELECT generate_series(8000, 11000)");
      String lockQuery =
          "SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'SIReadLock' AND relation = 'item_pkey'::regclass";
      Sql.execute(writer, "SELECT FROM item WHERE id = 9000");
      long oldKeyLockCount = Sql.queryLong(writer, lockQuery);

      assertThat(Sql.update(writer, statement, 9000)).isOne();

      assertThat(Sql.queryLong(writer, lockQuery)).isEqualTo(oldKeyLockCount);
      Sql.execute(writer, "ROLLBACK");
    }
  }

  /** 2^45 could be a counter of {@code next_key()}, which the session has not called. */
  @ParameterizedTest
  @ValueSource(longs = {-7, 1L << 45})
  void lastvalOfALocalSequenceSurvivesWrites(long value) throws Exception {
    try (Connection application = cluster.connect("head")) {
      Sql.execute(application, "CREATE TEMP SEQUENCE local_key MINVALUE -7 START " + value);
      Sql.execute(application, "SELECT nextval('local_key')");
      Sql.execute(
          application,
          "INSERT INTO scan SELECT generate_series(20001, 23000); DELETE FROM scan WHERE id > 20000");
      assertThat(Sql.queryLong(application, "SELECT lastval()")).isEqualTo(value);
    }
  }

  @ParameterizedTest
  @CsvSource({"30001, 33000, 30001", "40001, 43000, 43000", "-9000, -6000, -6000", "-3000, 0, -1"})
  void largeInsertFindsTheOnlyTombstoneAmongItsKeys(int firstKey, int lastKey, int deletedKey)
      throws Exception {
    try (Connection admin = cluster.connectAsAdmin("head")) {
      Sql.execute(
          admin,
          "INSERT INTO scan VALUES (%1$s); DELETE FROM scan WHERE id = %1$s".formatted(deletedKey));
      Sql.update(admin, "INSERT INTO scan SELECT generate_series(?, ?)", firstKey, lastKey);
      assertThat(Sql.queryLong(admin, "SELECT _version FROM scan WHERE id = ?", deletedKey))
          .isEqualTo(3);
      assertThat(
              Sql.queryLong(
                  admin,
                  "SELECT count(*) FROM rowship.replicated_table t, rowship.find_tombstone(t.table_id, record_send(ROW(?::int8))) WHERE relation = 'scan'::regclass",
                  deletedKey))
          .isZero();
      Sql.update(admin, "DELETE FROM scan WHERE id BETWEEN ? AND ?", firstKey, lastKey);
    }
  }

  /** The upgrade from format 3 drops a sequence from which the earlier triggers have drawn. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeSurvivesAConcurrentDropOfTheSessionsLastSequence(boolean hasWritten) throws Exception {
    String write = "INSERT INTO scan VALUES (50001); DELETE FROM scan WHERE id = 50001";
    try (Connection writer = cluster.connect("head");
        Connection migrator = cluster.connect("head")) {
      if (hasWritten) {
        Sql.execute(writer, write);
      }
      Sql.execute(writer, "CREATE SEQUENCE dropped_seq; SELECT nextval('dropped_seq')");
      Sql.execute(migrator, "BEGIN; DROP SEQUENCE dropped_seq");
      FutureTask<Void> blockedWrite =
          new FutureTask<>(
              () -> {
                Sql.execute(writer, write);
                return null;
              });
      new Thread(blockedWrite).start();
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) FROM pg_locks WHERE relation = 'dropped_seq'::regclass AND NOT granted AND pid = "
              + writer.unwrap(PGConnection.class).getBackendPID(),
          1);
      Sql.execute(migrator, "COMMIT");

      blockedWrite.get();
      assertThatThrownBy(() -> Sql.execute(writer, "SELECT lastval()"))
          .extracting("SQLState")
          .isEqualTo("42501");
    }
  }

  @Test
  void lastvalIsTheKeyOfNextKeyBeforeAnyWrite() throws Exception {
    try (Connection application = cluster.connect("head")) {
      long key = Sql.queryLong(application, "SELECT rowship.next_key()");
      assertThat(Sql.queryLong(application, "SELECT lastval()")).isEqualTo(key);
    }
  }

  @Test
  void lastvalIsTheLastKeyForEachRole() throws Exception {
    String insert = "INSERT INTO item (name) SELECT 'bulk' FROM generate_series(1, %d)";
    try (Connection admin = cluster.connectAsAdmin("head");
        Connection application = cluster.connect("head")) {
      for (Connection connection : List.of(admin, application)) {
        for (int rowCount : List.of(1, 3000)) {
          Sql.execute(connection, insert.formatted(rowCount));
          long lastKey = Sql.queryLong(connection, "SELECT max(id) FROM item");
          assertThat(Sql.queryLong(connection, "SELECT lastval()")).isEqualTo(lastKey);
          Sql.execute(connection, "UPDATE item SET name = 'edited'; DELETE FROM item");
          assertThat(Sql.queryLong(connection, "SELECT lastval()")).isEqualTo(lastKey);
        }
      }
      assertThat(Sql.queryLong(application, "SELECT last_value FROM rowship.restored_lastval"))
          .as("what another session can read")
          .isZero();
    }
  }
}
