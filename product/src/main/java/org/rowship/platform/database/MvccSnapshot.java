package org.rowship.platform.database;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** Tells which transactions had ended at one moment. IDs have 32 bits, as in the WAL. */
public record MvccSnapshot(int xmax, Set<Integer> runningIds) {
  public static MvccSnapshot read(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection, "SELECT pg_current_snapshot()::text", row -> parse(row.getString(1)));
  }

  /** Parses the text form of {@code pg_snapshot}. */
  public static MvccSnapshot parse(String text) {
    List<Integer> ids =
        Splitter.on(CharMatcher.anyOf(":,"))
            .omitEmptyStrings()
            .splitToStream(text)
            .map(id -> (int) Long.parseUnsignedLong(id))
            .toList();
    return new MvccSnapshot(ids.get(1), Set.copyOf(ids.subList(2, ids.size())));
  }

  public boolean hasEnded(int transactionId) {
    return transactionId - xmax < 0 && !runningIds.contains(transactionId);
  }
}
