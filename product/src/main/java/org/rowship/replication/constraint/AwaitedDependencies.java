package org.rowship.replication.constraint;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/**
 * The table {@code rowship.awaited_dependency}: the changes that stored rows have overtaken. A
 * violation that is found while there are any is reported only after they are applied.
 */
public final class AwaitedDependencies {
  private static final String COUNTS = "unnest(?::int[], ?::bigint[]) u (channel, change_count)";

  private AwaitedDependencies() {}

  /** Records the part of {@code dependencyVector} that {@code applied} lacks. */
  static void addMissing(
      Connection connection, DependencyVector dependencyVector, VersionVector applied)
      throws SQLException {
    Set<Integer> channels = dependencyVector.getMissingCounts(applied).keySet();
    if (!channels.isEmpty()) {
      Map<Integer, Long> counts = dependencyVector.asMap();
      counts.keySet().retainAll(channels);
      executeUpdate(
          connection, "INSERT INTO rowship.awaited_dependency SELECT * FROM " + COUNTS, counts);
    }
  }

  public static DependencyVector readDependencyVector(Connection connection) throws SQLException {
    Map<Integer, Long> counts = new HashMap<>();
    Sql.forEachRow(
        connection,
        "SELECT channel, max(change_count) FROM rowship.awaited_dependency GROUP BY channel",
        row -> counts.put(row.getInt(1), row.getLong(2)));
    return DependencyVector.of(counts);
  }

  /** Deletes the rows that are covered by these counts, and those below their channel's highest. */
  public static void deleteCovered(Connection connection, Map<Integer, Long> countsByChannel)
      throws SQLException {
    executeUpdate(
        connection,
        """
        DELETE FROM rowship.awaited_dependency WHERE ctid = ANY (ARRAY(
          SELECT a.ctid FROM (SELECT ctid, *, row_number() OVER (PARTITION BY channel ORDER BY change_count DESC, ctid) AS position
            FROM rowship.awaited_dependency) a LEFT JOIN %s USING (channel)
          WHERE a.position > 1 OR a.change_count <= u.change_count))
        """
            .formatted(COUNTS),
        countsByChannel);
  }

  private static void executeUpdate(Connection connection, String sql, Map<Integer, Long> counts)
      throws SQLException {
    Sql.update(connection, sql, Ints.toArray(counts.keySet()), Longs.toArray(counts.values()));
  }
}
