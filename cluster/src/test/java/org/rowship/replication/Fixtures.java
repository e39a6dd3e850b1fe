package org.rowship.replication;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** The schema and the queries that the replication tests share. */
final class Fixtures {
  private static final String TABLES = "item: {}\nevent: {}";

  /** The local table audit has one row for each change of event that an office has applied. */
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, amount bigint NOT NULL DEFAULT 0, payload bytea);
      CREATE TABLE event (id int PRIMARY KEY, item_id int REFERENCES item DEFERRABLE INITIALLY DEFERRED, payload bytea);
      CREATE TABLE audit (position serial, event_id int);
      CREATE FUNCTION record_apply() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO public.audit (event_id) VALUES (NEW.id); RETURN NULL; END $$;
      CREATE TRIGGER record_apply AFTER INSERT OR UPDATE ON event FOR EACH ROW EXECUTE FUNCTION record_apply();
      ALTER TABLE event ENABLE REPLICA TRIGGER record_apply;
      """;

  private Fixtures() {}

  static TestCluster createCluster(String offices, String extraSchema) {
    return new TestCluster(offices, TABLES, SCHEMA + extraSchema);
  }

  static Connection beginTransaction(TestCluster cluster, String office, String script)
      throws SQLException {
    Connection connection = cluster.connect(office);
    connection.setAutoCommit(false);
    Sql.execute(connection, script);
    return connection;
  }

  static void setServerSetting(TestCluster cluster, String office, String name, String value)
      throws SQLException {
    cluster.executeAsAdmin(office, "ALTER SYSTEM SET " + name + " = " + Sql.quoteLiteral(value));
    cluster.executeAsAdmin(office, "SELECT pg_reload_conf()");
    cluster.waitUntilValue(office, "SHOW " + name, value);
  }

  static long queryLong(Connection connection, String sql) throws SQLException {
    return Sql.queryOne(connection, sql, row -> row.getLong(1));
  }

  static <T> Future<T> startThread(Callable<T> task) {
    FutureTask<T> future = new FutureTask<>(task);
    Thread thread = new Thread(future);
    thread.setDaemon(true);
    thread.start();
    return future;
  }

  static Future<Boolean> startScript(Connection connection, String script) {
    return startThread(
        () -> {
          Sql.execute(connection, script);
          return true;
        });
  }

  /** Waits until one session of an application is blocked on a lock. */
  static void waitUntilBlocked(TestCluster cluster, String office) {
    cluster.waitUntilValue(
        office,
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND application_name NOT LIKE 'rowship%'",
        1);
  }

  /** Waits until no outbox table is large enough to be rotated or truncated. */
  static void waitUntilOutboxTruncated(TestCluster cluster, String office) {
    cluster.waitUntilValue(
        office,
        "SELECT max(pg_table_size(('rowship.outbox_' || i)::regclass)) < 1 << 20 FROM generate_series(0, 2) i",
        "t");
  }

  /** Waits until the office has applied exactly these events from their ID range, in this order. */
  static void waitUntilAppliedInOrder(TestCluster cluster, String office, Integer... ids) {
    List<Integer> expected = List.of(ids);
    cluster.waitUntilValue(
        office,
        "SELECT array_agg(event_id ORDER BY position) FROM audit WHERE event_id BETWEEN %d AND %d"
            .formatted(Collections.min(expected), Collections.max(expected)),
        expected.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}")));
  }

  static String selectAmount(int itemId) {
    return "SELECT amount FROM item WHERE id = " + itemId;
  }
}
