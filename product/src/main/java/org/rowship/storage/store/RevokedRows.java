package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;

/**
 * Records which edit each revocation has repeated. The retired holder's release can arrive later,
 * without its base, and after further edits. If it repeats the same edit, it hides nothing.
 */
public final class RevokedRows {
  /** A backfill keeps the edit time, so the values count too. */
  private static final String DIGEST =
      "md5(int4send(e.table_id) || timestamptz_send(e.edited_at) || sha256(e.key) || coalesce(sha256(e.row_values), ''))::uuid";

  private RevokedRows() {}

  /** {@code changesName} names a relation with the columns of the outbox. */
  public static String getInsert(String changesName) {
    return "INSERT INTO rowship.revoked_row SELECT %s FROM %s e ON CONFLICT DO NOTHING"
        .formatted(DIGEST, changesName);
  }

  /** Records the edit that {@code change} repeats. */
  public static void insertChange(Connection connection, Change change) throws SQLException {
    ChangeRelation relation =
        new ChangeRelation(List.of(change))
            .withStamp()
            .withRowKey()
            .withBytes("row_values", Change::values);
    Sql.update(
        connection,
        getInsert("(SELECT u.* FROM " + relation.toSql() + ")"),
        relation.getParameters());
  }

  /** Returns the SQL condition that the conflict entry {@code e} repeats a recorded edit. */
  public static String getCondition() {
    return "EXISTS (SELECT FROM rowship.revoked_row r WHERE r.digest = %s OFFSET 0)"
        .formatted(DIGEST);
  }
}
