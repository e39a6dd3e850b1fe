package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/**
 * The counters of retired offices that a row recovery has closed. The version vectors have them,
 * but a retired office that returns can have their changes, and hands those over as late edits.
 */
public final class ClosedChanges {
  private ClosedChanges() {}

  /** It must commit before any version vector has {@code changes}. */
  public static void insertChanges(Connection connection, VersionVector changes)
      throws SQLException {
    if (!readChanges(connection).containsAll(changes)) {
      Sql.update(
          connection,
          "INSERT INTO rowship.closed_change VALUES (rowship.next_key(), ?)",
          (Object) VersionVectorStore.encode(changes));
    }
  }

  public static VersionVector readChanges(Connection connection) throws SQLException {
    VersionVector.Builder union = new VersionVector.Builder();
    Sql.forEachRow(
        connection,
        "SELECT encoded FROM rowship.closed_change",
        row -> union.add(VersionVectorStore.decode(row.getBytes(1))));
    return union.build();
  }
}
