package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/**
 * Writers and readers of two account tables at each isolation level. Each writer has keys of its
 * own, and records what it committed in the local table {@code expected}, which is never exchanged.
 * So a reader can check that its MVCC snapshot has exactly its local commits, and whole remote
 * transactions.
 */
final class AccountClients implements AutoCloseable {
  static final String TABLES = "account: {}\nreserve: {}";

  /**
   * Writers move money among keys 1 to 600, and toggle keys 601 to 1,200. The head office moves it
   * among the others.
   */
  static final String SCHEMA =
      """
      CREATE TABLE account (id int PRIMARY KEY, balance int NOT NULL, note text);
      CREATE INDEX ON account (balance);
      CREATE TABLE reserve (LIKE account INCLUDING ALL) PARTITION BY HASH (id);
      CREATE TABLE reserve_0 PARTITION OF reserve FOR VALUES WITH (MODULUS 2, REMAINDER 0);
      CREATE TABLE reserve_1 PARTITION OF reserve FOR VALUES WITH (MODULUS 2, REMAINDER 1);
      CREATE TABLE expected (table_name text, id int, balance int, PRIMARY KEY (table_name, id));
      INSERT INTO expected SELECT name, id, 0 FROM unnest('{account,reserve}'::text[]) name, generate_series(1, 1200) id;
      CREATE VIEW actual AS SELECT 'account' AS table_name, id, balance FROM account UNION ALL SELECT 'reserve', id, balance FROM reserve;
      """;

  static final String SEED =
      "INSERT INTO account SELECT generate_series(1, 20000), 0; INSERT INTO reserve SELECT id, 0 FROM account";

  /** Both offices edit the notes of keys 1,201 to 1,800. */
  static final String REMOTE_TRANSFER =
      """
      UPDATE account SET balance = balance - 7 * (id > 1800)::int, note = random() WHERE id > 1200;
      UPDATE reserve SET balance = balance + 7 * (id > 1800)::int, note = random() WHERE id > 1200
      """;

  static final String IS_CONSISTENT =
      """
      SELECT %s + (SELECT sum(balance) FROM reserve) = 0 AND NOT EXISTS (
        SELECT FROM expected e FULL JOIN (SELECT * FROM actual WHERE id <= 1200) a USING (table_name, id) WHERE e.balance IS DISTINCT FROM a.balance)
      """;

  static final String ACCOUNT_SUM = "(SELECT sum(balance) FROM account)";
  private static final List<String> LEVELS =
      List.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE");
  private static final int WRITER_COUNT = 6;
  private static final String ADD =
      "UPDATE %1$s SET balance = balance + %3$s WHERE id = %2$s; UPDATE expected SET balance = balance + %3$s WHERE (table_name, id) = ('%1$s', %2$s);";
  private static final String TOGGLE =
      """
      WITH deleted AS (DELETE FROM %1$s WHERE id = %2$s RETURNING id) INSERT INTO %1$s SELECT %2$s, 0 WHERE NOT EXISTS (TABLE deleted);
      UPDATE expected SET balance = CASE WHEN balance IS NULL THEN 0 END WHERE (table_name, id) = ('%1$s', %2$s);
      UPDATE %1$s SET note = random() WHERE id = %2$s + 600;
      """;

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<Integer>> clients = new ArrayList<>();
  private final AtomicLong wrongReadCount = new AtomicLong();
  private volatile boolean isStopped;

  @FunctionalInterface
  private interface Transaction {
    void run(Connection connection) throws Exception;
  }

  AccountClients(TestCluster cluster) throws SQLException {
    for (int index = 0; index < WRITER_COUNT; index++) {
      int writerIndex = index;
      String level = LEVELS.get(index % LEVELS.size());
      startClient(
          cluster.connect("depot"), level, connection -> writeRows(connection, writerIndex));
      startClient(
          cluster.connect("depot"),
          level,
          connection -> readRows(connection, writerIndex > LEVELS.size()));
    }
  }

  long getWrongReadCount() {
    return wrongReadCount.get();
  }

  /** Fails if a client has had any error but a serialization failure under SERIALIZABLE. */
  @Override
  public void close() throws ExecutionException {
    isStopped = true;
    executor.shutdown();
    for (Future<Integer> client : clients) {
      assertThat(Uninterruptibles.getUninterruptibly(client))
          .as("commits of a client")
          .isPositive();
    }
  }

  private void startClient(Connection connection, String level, Transaction transaction) {
    clients.add(
        executor.submit(
            () -> {
              int commitCount = 0;
              try (connection) {
                while (!isStopped) {
                  try {
                    Sql.execute(connection, "BEGIN ISOLATION LEVEL " + level);
                    transaction.run(connection);
                    Sql.execute(connection, "COMMIT");
                    commitCount++;
                  } catch (SQLException e) {
                    if (!level.equals("SERIALIZABLE") || !"40001".equals(e.getSQLState())) {
                      throw e;
                    }
                    Sql.execute(connection, "ROLLBACK");
                  }
                  Thread.sleep(ThreadLocalRandom.current().nextInt(30));
                }
              }
              return commitCount;
            }));
  }

  private static void writeRows(Connection connection, int writerIndex) throws SQLException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    List<String> tables =
        random.nextBoolean() ? List.of("account", "reserve") : List.of("reserve", "account");
    boolean isTransfer = random.nextBoolean();
    for (int index = 0; index < 2; index++) {
      int key = 1 + writerIndex + WRITER_COUNT * random.nextInt(100);
      Sql.execute(
          connection,
          isTransfer
              ? ADD.formatted(tables.get(index), key, 10 * index - 5)
              : TOGGLE.formatted(tables.get(index), 600 + key));
    }
  }

  /**
   * Holds an MVCC snapshot without a table lock for a moment, so that an exchange can fall into it.
   */
  private void readRows(Connection connection, boolean usesSavepoint) throws Exception {
    Sql.execute(connection, "SELECT 1; SAVEPOINT first_read");
    String firstSum =
        usesSavepoint
            ? Sql.queryOne(connection, ACCOUNT_SUM, row -> row.getString(1))
            : ACCOUNT_SUM;
    Sql.execute(connection, "ROLLBACK TO first_read");
    Thread.sleep(ThreadLocalRandom.current().nextInt(100));
    if (!Sql.queryBoolean(connection, IS_CONSISTENT.formatted(firstSum))) {
      wrongReadCount.incrementAndGet();
    }
  }
}
