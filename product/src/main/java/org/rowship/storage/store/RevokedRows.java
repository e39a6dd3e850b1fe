package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.platform.database.Sql;

/**
 * Records which edit each revocation has repeated. The retired holder's release can arrive later,
 * without its base, and after further edits. If it repeats the same edit, it hides nothing.
 */
public final class RevokedRows {
  /** A backfill keeps the edit time, so the values count too. */
  private static final String DIGEST =
      "md5(int4send(e.table_id) || timestamptz_send(e.edited_at) || sha256(e.key) || coalesce(sha256(e.row_values), ''))::uuid";

  /** Token transfers and column changes keep this one, and an edit or a backfill changes it. */
  private static final String STAMP_DIGEST =
      "md5(int4send(e.table_id) || timestamptz_send(e.edited_at) || sha256(e.key) || int8send((e.version - e.token_epoch %% %1$d - e.token_epoch / %1$d)::int8))::uuid"
          .formatted(Stamp.REVOCATION_EPOCH_STEP);

  private static final String CONDITION =
      "EXISTS (SELECT FROM rowship.revoked_row r WHERE r.digest = %s OFFSET 0)";

  private RevokedRows() {}

  /** {@code changesName} names a relation with the columns of the outbox. */
  public static String getInsert(String changesName) {
    return "INSERT INTO rowship.revoked_row SELECT unnest(ARRAY[%s, %s]) FROM %s e ON CONFLICT DO NOTHING"
        .formatted(DIGEST, STAMP_DIGEST, changesName);
  }

  /** Records the edits that {@code changes} repeat, for {@link #getStampCondition}. */
  public static void insertStamps(Connection connection, List<Change> changes) throws SQLException {
    ChangeRelation relation = new ChangeRelation(changes).withStamp().withRowKey();
    Sql.update(
        connection,
        "INSERT INTO rowship.revoked_row SELECT %s FROM (SELECT u.* FROM %s) e ON CONFLICT DO NOTHING"
            .formatted(STAMP_DIGEST, relation.toSql()),
        relation.getParameters());
  }

  /** Returns the keys of those {@code changes} that repeat a recorded edit. */
  public static List<RowKey> findKeys(Connection connection, List<Change> changes)
      throws SQLException {
    if (changes.isEmpty()) {
      return List.of();
    }
    ChangeRelation relation = new ChangeRelation(changes).withStamp().withRowKey();
    return Sql.query(
        connection,
        "SELECT e.n FROM (SELECT u.* FROM %s) e WHERE %s"
            .formatted(relation.toSql(), getStampCondition()),
        row -> changes.get(row.getInt(1)).key(),
        relation.getParameters());
  }

  /** Returns the SQL condition that the conflict entry {@code e} repeats a recorded edit. */
  public static String getCondition() {
    return CONDITION.formatted(DIGEST);
  }

  /** Like {@link #getCondition}, in any schema version. It does not hold for a demoted change. */
  public static String getStampCondition() {
    return CONDITION.formatted(STAMP_DIGEST);
  }
}
