package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.rowship.coordination.token.TokenClient.createCall;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A hold gets its tokens under contention, and has all of them when its call returns. */
class TokenHoldIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "rate: {token: true}\nzone: {token: true}\nfee: {token: true}",
              """
              CREATE TABLE rate (id int PRIMARY KEY, price int NOT NULL DEFAULT 0);
              CREATE TABLE zone (id bigint PRIMARY KEY, price int NOT NULL DEFAULT 0);
              CREATE TABLE fee (id int PRIMARY KEY)
              """)
          .withSeed("INSERT INTO rate SELECT generate_series(1, 10); INSERT INTO zone VALUES (1)");

  private final TokenClient head = new TokenClient(cluster, "head");
  private final TokenClient depot = new TokenClient(cluster, "depot");

  @Test
  void cancelledRecallMovesNoHeldToken() throws Exception {
    for (int id = 1; id <= 3; id++) {
      depot.acquire("rate", formatKeys(id));
      try (Connection locker = cluster.connect("depot");
          Connection session = cluster.connect("depot")) {
        Sql.execute(locker, "BEGIN; SELECT FROM rate WHERE id = " + id + " FOR UPDATE");
        Future<Void> request = head.executeAsync(createCall("rate", formatKeys(id), "3 s"));
        cluster.waitUntilValue(
            "depot",
            "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted",
            1);
        Sql.execute(
            session, "CALL rowship.acquire_table_tokens('rate', 'id = " + id + "', '2 min')");
        Sql.execute(locker, "COMMIT");
        Sql.execute(session, "UPDATE rate SET price = 1 WHERE id = " + id);
        Waits.waitUntilAsserted(() -> assertThat(request).isDone());
      }
    }
  }

  @Test
  void pausedCallerAcquiresItsTokenAgain() throws Exception {
    try (Connection session = cluster.connect("depot")) {
      depot.acquire("rate", formatKeys(5));
      // These are the steps of acquire_table_tokens, with a pause after the grant.
      int holdId = Sql.queryInt(session, "SELECT rowship.create_token_hold('rate', false, now())");
      Sql.queryBoolean(
          session, "SELECT rowship.add_token_hold_keys(?, ?::jsonb)", holdId, formatKeys(5));
      long requestId = Sql.queryLong(session, "SELECT rowship.request_token_hold(?)", holdId);
      head.acquire("rate", formatKeys(5));
      Sql.execute(session, "CALL rowship.await_token_request(" + requestId + ", now(), '2 min')");
      Sql.execute(session, "UPDATE rate SET price = 1 WHERE id = 5");
    }
  }

  @Test
  void commandHoldsAKeyWithoutARow() throws Exception {
    Future<?> command =
        startTask(
            () ->
                cluster
                    .runCommand(
                        "token", "acquire", "rate", "300", "--hold", "10s", "--office", "depot")
                    .assertSuccess());
    Waits.waitUntilAsserted(
        () -> head.assertTimesOut("rate", formatKeys(300), "a session at depot holds it"));
    command.get();
  }

  @Test
  void wholeTableIncludesTheKeysThatWereInsertedInEachPass() throws Exception {
    try (Connection session = cluster.connect("depot");
        Connection even = cluster.connect("head");
        Connection odd = cluster.connect("head")) {
      List<Connection> lockers = List.of(even, odd);
      Sql.execute(odd, "BEGIN; SELECT FROM zone FOR UPDATE");
      Future<?> call =
          executeAsync(session, "CALL rowship.acquire_table_tokens('zone', NULL, '5 min')");
      for (int id = 2; id <= 5; id++) {
        cluster.waitUntilValue("depot", "SELECT row_key ->> 'id' FROM rowship.token_wait", id - 1);
        Connection locker = lockers.get(id % 2);
        Sql.execute(locker, createCall("zone", formatKeys(id), "2 min"));
        Sql.execute(locker, "INSERT INTO zone VALUES (" + id + ")");
        Sql.execute(locker, "BEGIN; SELECT FROM zone WHERE id = " + id + " FOR UPDATE");
        cluster.waitUntilValue("depot", "SELECT max(id) FROM zone", id);
        Sql.execute(lockers.get((id - 1) % 2), "COMMIT");
      }
      Sql.execute(odd, "COMMIT");
      call.get();
      assertThat(Sql.update(session, "UPDATE zone SET price = 1")).isEqualTo(5);
    }
  }

  @Test
  void laterInsertsQueueBehindTheTransferOfATableToken() throws Exception {
    try (Connection session = cluster.connect("depot");
        Connection first = cluster.connect("head")) {
      Sql.execute(first, "BEGIN; INSERT INTO fee VALUES (0)");
      Future<?> call =
          executeAsync(session, "CALL rowship.acquire_table_tokens('fee', NULL, '5 min')");
      Waits.waitUntilAsserted(
          () ->
              head.assertFailure(
                  "BEGIN; SET LOCAL lock_timeout = 1; INSERT INTO fee VALUES (1); ROLLBACK",
                  "55P03",
                  "lock timeout"));
      // Only a delay between the transfer's attempts lets all these inserts pass.
      String inserts =
          "BEGIN; SET LOCAL lock_timeout = 50; INSERT INTO fee VALUES (1); ROLLBACK; SELECT pg_sleep(0.1);"
              .repeat(5);
      Waits.waitUntilAsserted(
          () -> assertThatCode(() -> cluster.execute("head", inserts)).doesNotThrowAnyException());
      // During that delay, the transfer waits for the commit of the open insert itself.
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND transactionid = '%s'"
              .formatted(Sql.queryString(first, "SELECT pg_current_xact_id()::xid")),
          "t");
      Sql.execute(first, "COMMIT");
      call.get();
      head.assertRefused("INSERT INTO fee VALUES (1)", "depot holds");
    }
  }

  @Test
  void advisoryLocksOfAnotherSessionDelayNoInsertOrCall() throws Exception {
    try (Connection locker = cluster.connectAsAdmin("head");
        Connection session = cluster.connect("head")) {
      Sql.execute(
          locker,
          """
          SELECT pg_advisory_lock('rowship.table_token_lock'::regclass::int, table_id) FROM rowship.replicated_table;
          SELECT pg_advisory_lock(class::int, id)
          FROM unnest('{rowship.token_hold, rowship.token_hold_key, rowship.token_request}'::regclass[]) class, generate_series(1, 100) id
          """);
      Sql.execute(session, "SET statement_timeout = '1 min'");
      Sql.execute(session, "CALL rowship.acquire_table_tokens('rate')");
      assertThat(Sql.update(session, "INSERT INTO rate VALUES (400)")).isOne();
      Sql.execute(session, "SELECT rowship.release_table_tokens('rate')");
      depot.execute("CALL rowship.acquire_table_tokens('rate', NULL, '1 min')");
    }
  }

  @Test
  void advisoryLockOfAnotherSessionProlongsNoHold() throws Exception {
    try (Connection locker = cluster.connect("depot")) {
      Future<?> lock;
      try (Connection session = cluster.connect("depot")) {
        Sql.execute(session, "CALL rowship.acquire_table_tokens('rate', 'id = 9', '2 min')");
        long holdId =
            Sql.queryLong(
                session,
                "SELECT objid::int8 FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'advisory'");
        lock =
            executeAsync(
                locker,
                "SELECT pg_advisory_lock('rowship.token_hold'::regclass::int, " + holdId + ")");
        cluster.waitUntilValue(
            "depot",
            "SELECT count(*) FROM pg_locks WHERE classid = 'rowship.token_hold'::regclass AND NOT granted",
            1);
      }
      lock.get();
      head.acquire("rate", formatKeys(9));
      head.execute("UPDATE rate SET price = 9 WHERE id = 9");
      cluster.waitUntilValue("depot", "SELECT price FROM rate WHERE id = 9", 9);
    }
  }

  private static Future<?> executeAsync(Connection connection, String script) {
    return startTask(
        () -> {
          Sql.execute(connection, script);
          return true;
        });
  }

  private static Future<?> startTask(Callable<Object> callable) {
    FutureTask<Object> task = new FutureTask<>(callable);
    new Thread(task).start();
    return task;
  }
}
