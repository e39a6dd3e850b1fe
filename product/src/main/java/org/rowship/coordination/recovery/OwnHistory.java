package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.VersionVectorStore;

/** Stored sets of this office's own change IDs. */
enum OwnHistory {
  /** Compared with a neighbor that had changes which this office had lost, or recovered from it. */
  CHECKED,
  /** Deleted from the log before each neighbor had acknowledged them. */
  DISCARDED;

  VersionVector readChanges(Connection connection) throws SQLException {
    return Sql.queryFirst(
            connection,
            "SELECT encoded FROM rowship.own_history WHERE kind = ?",
            row -> VersionVectorStore.decode(row.getBytes(1)),
            name())
        .orElse(VersionVector.EMPTY);
  }

  /** Calls for one kind must not overlap. */
  void addChanges(Connection connection, VersionVector changes) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.own_history VALUES (?, ?) ON CONFLICT (kind) DO UPDATE SET encoded = excluded.encoded",
        name(),
        VersionVectorStore.encode(readChanges(connection).union(changes)));
  }
}
