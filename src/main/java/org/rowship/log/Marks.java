package org.rowship.log;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rowship.core.segment.Mark;
import org.rowship.database.Sql;

/**
 * The mark of each peer, and under this office's own ID that of the applier. A stored mark may
 * trail: a reader then skips by knowledge what it has already handled.
 */
public final class Marks {
  private final Map<Integer, Mark> marks = new ConcurrentHashMap<>();
  private final Map<Integer, Mark> storedMarks = new HashMap<>();

  public Marks(Connection connection) throws SQLException {
    Sql.forEachRow(
        connection,
        "SELECT reader_id, encoded FROM rowship.mark",
        row -> storedMarks.put(row.getInt(1), Mark.decode(row.getBytes(2))));
    marks.putAll(storedMarks);
  }

  public Mark get(int readerId) {
    return marks.getOrDefault(readerId, Mark.START);
  }

  public void set(int readerId, Mark mark) {
    marks.put(readerId, mark);
  }

  /** Writes the marks that changed, and returns all marks as they are now stored. */
  Map<Integer, Mark> store(Connection connection) throws SQLException {
    for (Map.Entry<Integer, Mark> entry : Map.copyOf(marks).entrySet()) {
      if (!entry.getValue().equals(storedMarks.put(entry.getKey(), entry.getValue()))) {
        Sql.update(
            connection,
            "INSERT INTO rowship.mark VALUES (?, ?) ON CONFLICT (reader_id) DO UPDATE SET encoded = excluded.encoded",
            entry.getKey(),
            entry.getValue().encode());
      }
    }
    return storedMarks;
  }
}
