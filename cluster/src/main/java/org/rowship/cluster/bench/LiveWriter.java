package org.rowship.cluster.bench;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;

/**
 * One application connection that commits single-row edits at Poisson arrival times. A slow commit
 * does not move the later arrivals. No two writers share a row, so live traffic has no conflicts.
 */
final class LiveWriter {
  private static final List<String> STATUSES =
      List.of("picked up", "in transit", "at depot", "out for delivery", "delivered");

  private final BenchOffice office;
  private final Queue<Commit> commits = new ConcurrentLinkedQueue<>();
  private final double editsPerSecond;
  private final FreightNetwork network;
  private final Partition partition;
  private final @Nullable Partition shipments;
  private final SplittableRandom random = new SplittableRandom();
  private final Deque<Long> insertedIds = new ArrayDeque<>();
  private final AtomicLong editCount = new AtomicLong();
  private long shipmentRevisions;
  private long customerRevisions;
  private long rateRevisions;
  private volatile boolean stopped;

  /** Every {@code count}th of {@code rowCount} rows, from {@code index}. */
  record Partition(int index, int count, int rowCount, LongUnaryOperator getIdByIndex) {
    /** Draws with a probability of about 1 / rank (Zipf's law). */
    long drawId(SplittableRandom random) {
      int size = rowCount / count;
      long rank = Math.min(size, (long) Math.pow(size + 1.0, random.nextDouble())) - 1;
      return getIdByIndex.applyAsLong(rank * count + index);
    }
  }

  private record Commit(long startNanos, long durationNanos) {}

  /** {@code partition} has customers, or rates for a writer without {@code shipments}. */
  LiveWriter(
      BenchOffice office,
      double editsPerSecond,
      FreightNetwork network,
      Partition partition,
      @Nullable Partition shipments) {
    this.shipments = shipments;
    this.office = office;
    this.editsPerSecond = editsPerSecond;
    this.network = network;
    this.partition = partition;
  }

  void writeUntilStopped() throws SQLException {
    try (Connection connection = office.connect()) {
      long dueNanos = System.nanoTime() + drawIntervalNanos();
      while (!stopped) {
        long waitNanos = dueNanos - System.nanoTime();
        if (waitNanos > 0) {
          LockSupport.parkNanos(Math.min(waitNanos, TimeUnit.MILLISECONDS.toNanos(100)));
        } else {
          long startNanos = System.nanoTime();
          writeEdit(connection);
          commits.add(new Commit(startNanos, System.nanoTime() - startNanos));
          editCount.incrementAndGet();
          dueNanos += drawIntervalNanos();
        }
      }
    }
  }

  void stop() {
    stopped = true;
  }

  String getOfficeName() {
    return office.name();
  }

  long getEditCount() {
    return editCount.get();
  }

  void addCommitMicros(Histogram micros, long startNanos, long endNanos) {
    for (Commit commit : commits) {
      if (commit.startNanos() >= startNanos && commit.startNanos() < endNanos) {
        micros.recordValue(commit.durationNanos() / 1000);
      }
    }
  }

  /** Returns the effect of the saved edits. The writer's thread must have ended. */
  Totals getTotals() {
    return new Totals(insertedIds.size(), shipmentRevisions, customerRevisions, rateRevisions);
  }

  /** Counts each edit as effective, so a row that has vanished shows in the totals. */
  private void writeEdit(Connection connection) throws SQLException {
    int percentile = random.nextInt(100);
    if (shipments == null) {
      Sql.update(
          connection,
          "UPDATE rate SET price_per_kg = 0.2 + random() * 3, revision = revision + 1 WHERE id = ?",
          partition.drawId(random));
      rateRevisions++;
    } else if (percentile < 10) {
      insertedIds.add(insertShipment(connection));
    } else if (percentile < 12 && !insertedIds.isEmpty()) {
      Sql.update(connection, "DELETE FROM shipment WHERE id = ?", insertedIds.remove());
    } else if (percentile < 20) {
      Sql.update(
          connection,
          "UPDATE customer SET credit_limit = 1000 + random() * 99000, revision = revision + 1 WHERE id = ?",
          partition.drawId(random));
      customerRevisions++;
    } else {
      Sql.update(
          connection,
          "UPDATE shipment SET status = ?, updated_at = now(), revision = revision + 1 WHERE id = ?",
          STATUSES.get(random.nextInt(STATUSES.size())),
          shipments.drawId(random));
      shipmentRevisions++;
    }
  }

  private long insertShipment(Connection connection) throws SQLException {
    return Sql.queryLong(
        connection,
        """
        INSERT INTO shipment (id, customer_id, tracking_code, origin_depot, destination_depot, status,
          weight_kg, price, updated_at)
        VALUES (rowship.next_key(), ?, 'PF' || upper(left(md5(random()::text), 12)), ?, random() * ?,
          'booked', random() * 900, random() * 3000, now())
        RETURNING id
        """,
        partition.drawId(random),
        office.id(),
        network.getMaxSite());
  }

  private long drawIntervalNanos() {
    return (long) (random.nextExponential() / editsPerSecond * 1e9);
  }
}
