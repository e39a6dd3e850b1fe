package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rowship.core.segment.Mark;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/**
 * The mark of each peer, and under this office's own ID that of the applier. A stored mark may
 * trail: a reader then skips by version vector what it has already handled.
 */
public final class Marks {
  private final Map<Integer, Mark> marks = new ConcurrentHashMap<>();
  private final Map<Integer, Mark> storedMarks = new HashMap<>();
  private final Map<Integer, VersionVector> storedBases = new HashMap<>();

  public Marks(Map<Integer, Mark> initialMarks) {
    marks.putAll(initialMarks);
  }

  public Marks(Connection connection) throws SQLException {
    Sql.forEachRow(
        connection,
        "SELECT reader_id, encoded, base FROM rowship.mark",
        row -> {
          Mark mark = Mark.decode(row.getBytes(2));
          VersionVector base = VersionVectorStore.decode(row.getBytes(3));
          storedBases.put(row.getInt(1), base);
          storedMarks.put(row.getInt(1), mark.withVersionVector(base.union(mark.versionVector())));
        });
    marks.putAll(storedMarks);
  }

  public Mark get(int readerId) {
    return marks.getOrDefault(readerId, Mark.START);
  }

  /** Returns the IDs of all readers, which include the former neighbors. */
  public Set<Integer> getReaderIds() {
    return Set.copyOf(marks.keySet());
  }

  public void set(int readerId, Mark mark) {
    marks.put(readerId, mark);
  }

  /** Writes the marks that changed, and returns all marks as they are now stored. */
  Map<Integer, Mark> storeMarks(Connection connection) throws SQLException {
    for (Map.Entry<Integer, Mark> entry : Map.copyOf(marks).entrySet()) {
      if (!entry.getValue().equals(storedMarks.put(entry.getKey(), entry.getValue()))) {
        writeMark(connection, entry.getKey(), entry.getValue());
      }
    }
    return storedMarks;
  }

  private void writeMark(Connection connection, int readerId, Mark mark) throws SQLException {
    VersionVector base = mark.chooseBase(storedBases.getOrDefault(readerId, VersionVector.EMPTY));
    boolean isBaseStored = base.equals(storedBases.put(readerId, base));
    Sql.update(
        connection,
        "INSERT INTO rowship.mark AS m VALUES (?, ?, ?) ON CONFLICT (reader_id) DO UPDATE SET encoded = excluded.encoded, base = coalesce(excluded.base, m.base)",
        readerId,
        mark.withVersionVector(mark.versionVector().subtract(base)).encode(),
        isBaseStored ? null : VersionVectorStore.encode(base));
  }
}
