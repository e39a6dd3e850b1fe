package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/**
 * One client at each office that increments protected counters. Half of its attempts skip the
 * acquire, so that it writes whenever the guard lets it. Each increment also adds a ledger row.
 */
final class CounterClients implements AutoCloseable {
  private static final String INCREMENT =
      """
      WITH written AS (UPDATE counter SET value = value + 1 WHERE id = ? RETURNING id, value)
      INSERT INTO ledger SELECT rowship.next_key(), id, value FROM written RETURNING value
      """;

  private final TestCluster cluster;
  private final int counterCount;
  private final List<Thread> threads = new ArrayList<>();
  private final Map<String, Lock> locks = new ConcurrentHashMap<>();
  private final Queue<Increment> saved = new ConcurrentLinkedQueue<>();
  private volatile boolean isClosed;

  record Increment(int counterId, long value) {}

  CounterClients(TestCluster cluster, int counterCount) {
    this.cluster = cluster;
    this.counterCount = counterCount;
    for (String office : cluster.getOfficeNames()) {
      locks.put(office, new ReentrantLock(true));
      threads.add(new Thread(() -> runClient(office)));
    }
    threads.forEach(Thread::start);
  }

  /** Throws unless each counter went through 1, 2, ... once, and no saved increment is missing. */
  static void checkHistory(
      List<Increment> saved, List<Increment> ledger, List<Increment> finalValues) {
    assertThat(saved).as("two clients wrote from the same value").doesNotHaveDuplicates();
    assertThat(saved.stream().filter(Predicate.not(Set.copyOf(ledger)::contains)))
        .as("saved increments that are missing")
        .isEmpty();
    for (Increment last : finalValues) {
      assertThat(
              ledger.stream()
                  .filter(increment -> increment.counterId() == last.counterId())
                  .map(Increment::value)
                  .sorted()
                  .toList())
          .as("the values written to counter %s", last.counterId())
          .isEqualTo(LongStream.rangeClosed(1, last.value()).boxed().toList());
    }
  }

  /** The client of {@code office} starts no attempt while another thread holds this lock. */
  Lock getLock(String office) {
    return locks.get(office);
  }

  List<Increment> getSaved() {
    return List.copyOf(saved);
  }

  private void runClient(String office) {
    Random random = new Random(office.hashCode());
    while (!isClosed) {
      try (Connection connection = cluster.connect(office)) {
        while (!isClosed) {
          incrementCounter(office, connection, random);
        }
      } catch (SQLException e) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
      }
    }
  }

  private void incrementCounter(String office, Connection connection, Random random)
      throws SQLException {
    int id = 1 + random.nextInt(counterCount);
    getLock(office).lock();
    try {
      if (random.nextBoolean()) {
        Sql.execute(
            connection, TokenClient.createCall("counter", "{\"id\": " + id + "}", "300 ms"));
      }
      Sql.query(connection, INCREMENT, row -> row.getLong(1), id)
          .forEach(value -> saved.add(new Increment(id, value)));
    } catch (SQLException e) {
      if (!List.of("RS001", "RS002").contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
    } finally {
      getLock(office).unlock();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }
}
