package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.Sql;

/** The keys that have a loser or a missing base here, as hashes in a fixed amount of memory. */
final class ForkedKeys {
  private static final int HASH_BITS = 25;

  private final BitSet hashes = new BitSet();

  void load(Connection connection) throws SQLException {
    Sql.forEachRow(
        connection,
        "SELECT table_id, key FROM rowship.conflict_entry WHERE is_head UNION ALL SELECT table_id, key FROM rowship.missing_base",
        row -> hashes.set(getIndex(new RowKey(row.getInt(1), row.getBytes(2)))));
  }

  boolean mightContain(RowKey key) {
    return hashes.get(getIndex(key));
  }

  private static int getIndex(RowKey key) {
    return key.hashCode() >>> (Integer.SIZE - HASH_BITS);
  }
}
