package org.rowship.storage.store;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.VersionVectorStore;

/** The applied changes that were not under their key when their successors arrived. */
public final class AbsentBases {
  /**
   * The table ID of the changes whose successors may have arrived in a snapshot transfer, which has
   * no bases. They can be in any user table.
   */
  public static final int ANY_TABLE_ID = 0;

  private AbsentBases() {}

  /** Only appends, so that concurrent apply transactions do not wait for each other. */
  public static void recordBases(Connection connection, int tableId, VersionVector changeIds)
      throws SQLException {
    if (changeIds.isEmpty()) {
      return;
    }
    Sql.update(
        connection,
        "INSERT INTO rowship.absent_base (table_id, change_ids) VALUES (?, ?)",
        tableId,
        VersionVectorStore.encode(changeIds));
  }

  public static Map<Integer, VersionVector> readBasesByTableId(Connection connection)
      throws SQLException {
    Map<Integer, VersionVector> basesByTableId = new HashMap<>();
    Sql.forEachRow(
        connection,
        "SELECT table_id, change_ids FROM rowship.absent_base",
        row ->
            basesByTableId.merge(
                row.getInt(1), VersionVectorStore.decode(row.getBytes(2)), VersionVector::union));
    return basesByTableId;
  }

  public static void deleteEntries(Connection connection, List<Long> entryIds) throws SQLException {
    Sql.update(
        connection,
        "DELETE FROM rowship.absent_base WHERE entry_id = ANY (?)",
        (Object) Longs.toArray(entryIds));
  }
}
