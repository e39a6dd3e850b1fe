package org.rowship.operations.conflict;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.DependencyVector;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.replication.constraint.AwaitedDependencies;

/**
 * The missing bases and the dependency vectors that kept entries of the conflict log unreported at
 * one moment. Each of them names changes that were committed before that moment.
 */
public final class UnreportedConflicts {
  /**
   * Counter 1 is the change ID of the rows that existed at {@code rowship init}. Such a row is an
   * ancestor of every edit of its key, so it is never a conflict.
   */
  private static final String IS_UNREPORTED_LOSER =
      "e.is_head AND NOT e.is_reported AND e.counter <> 1";

  /** Unlike EXISTS, ORDER BY makes the planner use the partial indexes even without statistics. */
  private static final String EXISTS =
      """
      SELECT (least(
          (SELECT detected_at FROM rowship.conflict_entry e WHERE %s ORDER BY 1 LIMIT 1),
          (SELECT detected_at FROM rowship.violation WHERE is_head AND NOT is_reported ORDER BY 1 LIMIT 1))
        NOT BETWEEN now() - ? * interval '1 ms' AND clock_timestamp()) IS TRUE
      """
          .formatted(IS_UNREPORTED_LOSER);

  private static final String REPORT_LOSERS =
      """
      UPDATE rowship.conflict_entry SET is_reported = true WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM rowship.conflict_entry e WHERE %s AND NOT EXISTS (
          SELECT FROM rowship.missing_base m
          WHERE m.table_id = e.table_id AND m.key = e.key AND m.version > e.version AND %%s)
        FOR UPDATE SKIP LOCKED))
      """
          .formatted(IS_UNREPORTED_LOSER);

  /** The limit bounds the agent's memory. Later checks get the other bases. */
  private static final String AWAITED_BASES =
      """
      SELECT m.origin, m.counter, m.sequence_number FROM rowship.conflict_entry e, LATERAL (
        SELECT * FROM rowship.missing_base m WHERE m.table_id = e.table_id AND m.key = e.key AND m.version > e.version OFFSET 0) m
      WHERE %s LIMIT 20000
      """
          .formatted(IS_UNREPORTED_LOSER);

  private static final String REPORT_VIOLATIONS =
      """
      UPDATE rowship.violation SET is_reported = true WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM rowship.violation WHERE is_head AND NOT is_reported AND frontier = ANY (?)
        FOR UPDATE SKIP LOCKED))
      """;

  private final Connection connection;
  private final long lastSequenceNumber;
  private final List<byte[]> dependencyVectors;
  private final DependencyVector awaitedDependencies;

  /** Reads the present moment. {@code connection} is in autocommit mode. */
  public UnreportedConflicts(Connection connection) throws SQLException {
    this.connection = connection;
    awaitedDependencies = AwaitedDependencies.readDependencyVector(connection);
    lastSequenceNumber =
        Sql.queryLong(connection, "SELECT max(sequence_number) FROM rowship.missing_base");
    dependencyVectors =
        Sql.query(
            connection,
            "SELECT DISTINCT frontier FROM rowship.violation WHERE is_head AND NOT is_reported",
            row -> row.getBytes(1));
  }

  /** Returns the number of the last missing base of that moment. */
  public long getLastSequenceNumber() {
    return lastSequenceNumber;
  }

  /**
   * Returns whether an unreported entry was logged more than {@code minAge} ago. An entry from
   * before a backward step of the clock has an unknown age, and counts.
   */
  public static boolean hasEntries(Connection connection, Duration minAge) throws SQLException {
    return Sql.queryBoolean(connection, EXISTS, minAge.toMillis());
  }

  /**
   * Reports the losers all of whose awaited bases satisfy {@code isLost}, and returns their number.
   */
  public int reportLosers(Predicate<ChangeId> isLost) throws SQLException {
    LongStream.Builder lostNumbers = LongStream.builder();
    Sql.forEachRow(
        connection,
        AWAITED_BASES,
        row -> {
          if (isLost.test(new ChangeId(row.getLong(1), row.getLong(2)))) {
            lostNumbers.add(row.getLong(3));
          }
        });
    return Sql.update(
        connection,
        REPORT_LOSERS.formatted("m.sequence_number NOT IN (SELECT unnest(?))"),
        (Object) lostNumbers.build().filter(number -> number <= lastSequenceNumber).toArray());
  }

  /**
   * Reports the entries that wait only for these bases and dependency vectors, and returns their
   * number. The office must have applied and checked every surviving change from before the moment.
   */
  public int reportEntries() throws SQLException {
    BinaryArray dependencyVectorArray = new BinaryArray(WireType.BYTEA, dependencyVectors.size());
    dependencyVectors.forEach(dependencyVectorArray::addBytes);
    AwaitedDependencies.deleteCovered(connection, awaitedDependencies.asMap());
    return Sql.update(
            connection, REPORT_LOSERS.formatted("m.sequence_number > ?"), lastSequenceNumber)
        + Sql.update(connection, REPORT_VIOLATIONS, dependencyVectorArray);
  }
}
