package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rowship.core.token.TokenFence;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/** Reads and writes {@code rowship.token_fence}. Only the head office writes. */
record FenceStore(Connection connection) {
  Optional<TokenFence> findFence(int officeId) throws SQLException {
    return Sql.queryFirst(
        connection,
        "SELECT origin, known_origins, known_starts, known_ends FROM rowship.token_fence WHERE office_id = ?",
        FenceStore::readFence,
        officeId);
  }

  private static TokenFence readFence(ResultSet row) throws SQLException {
    Long[] origins = (Long[]) row.getArray(2).getArray();
    Long[] starts = (Long[]) row.getArray(3).getArray();
    Long[] ends = (Long[]) row.getArray(4).getArray();
    VersionVector.Builder known = new VersionVector.Builder();
    for (int index = 0; index < origins.length; index++) {
      known.add(origins[index], CounterSet.ofRange(starts[index], ends[index] - 1));
    }
    return new TokenFence(row.getLong(1), known.build());
  }

  /** Deletes the fence of {@code officeId} if {@code fence} is null. */
  void writeFence(int officeId, @Nullable TokenFence fence) throws SQLException {
    if (fence == null) {
      Sql.update(connection, "DELETE FROM rowship.token_fence WHERE office_id = ?", officeId);
      return;
    }
    List<Long> origins = new ArrayList<>();
    List<Long> starts = new ArrayList<>();
    List<Long> ends = new ArrayList<>();
    fence
        .knownChanges()
        .forEach(
            (origin, counters) -> {
              for (int index = 0; index < counters.getBoundCount(); index += 2) {
                origins.add(origin);
                starts.add(counters.getBound(index));
                ends.add(counters.getBound(index + 1));
              }
            });
    Sql.update(
        connection,
        """
        INSERT INTO rowship.token_fence (office_id, origin, known_origins, known_starts, known_ends) VALUES (?, ?, ?, ?, ?)
        ON CONFLICT (office_id) DO UPDATE SET (origin, known_origins, known_starts, known_ends)
          = (excluded.origin, excluded.known_origins, excluded.known_starts, excluded.known_ends)
        """,
        officeId,
        fence.origin(),
        origins.toArray(Long[]::new),
        starts.toArray(Long[]::new),
        ends.toArray(Long[]::new));
  }
}
