package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/**
 * The mark of each peer, and under this office's own ID that of the applier. A stored mark may
 * trail: a reader then skips by version vector what it has already handled. The negated ID of a
 * peer has the changes that it had acknowledged, and lacked in its last hello. ID 0 has the changes
 * that may have arrived through a fallback.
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
  public List<Integer> getReaderIds() {
    return marks.keySet().stream().filter(readerId -> readerId > 0).sorted().toList();
  }

  /** Returns all marks, to be passed to {@link #Marks(Map)}. */
  public Map<Integer, Mark> copyMarks() {
    return Map.copyOf(marks);
  }

  /** Returns what the peer has ever acknowledged, even if it has lost that since. */
  public VersionVector getAcknowledged(int peerId) {
    return get(peerId).versionVector().union(get(-peerId).versionVector());
  }

  /** Returns the position of {@code channel} up to which {@link #getAcknowledged} covers it. */
  public ChannelPosition getAcknowledgedPosition(int peerId, int channel) {
    return get(peerId).getPosition(channel).selectLater(get(-peerId).getPosition(channel));
  }

  /** Sets a mark that can cover less than the peer's last one. */
  public void resetMark(int peerId, Mark mark) {
    VersionVector lost = getAcknowledged(peerId).subtract(mark.versionVector());
    if (!lost.equals(get(-peerId).versionVector())) {
      Map<Integer, ChannelPosition> positions = new HashMap<>(get(-peerId).positions());
      get(peerId)
          .positions()
          .forEach((channel, end) -> positions.merge(channel, end, ChannelPosition::selectLater));
      set(-peerId, new Mark(positions, lost));
    }
    set(peerId, mark);
  }

  public void set(int readerId, Mark mark) {
    marks.put(readerId, mark);
  }

  /** Writes the marks that changed, and returns all marks as they are now stored. */
  Map<Integer, Mark> storeMarks(Connection connection) throws SQLException {
    for (Map.Entry<Integer, Mark> entry : copyMarks().entrySet()) {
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
