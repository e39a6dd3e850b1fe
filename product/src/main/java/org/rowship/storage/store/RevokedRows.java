package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;

/**
 * Records which edit each revocation has repeated. The retired holder's release can arrive later,
 * without its base, and after further edits. If it repeats the same edit, it hides nothing.
 */
public final class RevokedRows {
  /** A backfill keeps the edit time, so the values count too. */
  private static final String DIGEST =
      "md5(int4send(e.table_id) || timestamptz_send(e.edited_at) || sha256(e.key) || coalesce(sha256(e.row_values), ''))::uuid";

  private static final String CONDITION =
      "EXISTS (SELECT FROM rowship.revoked_row r WHERE r.digest = %s OFFSET 0)";

  private RevokedRows() {}

  /**
   * Also records the stamp that each revocation has replaced, which no migration changes. {@code
   * changesName} names a relation with the columns of the outbox, and can include grants.
   */
  public static String getInsert(String changesName) {
    return """
        INSERT INTO rowship.revoked_row SELECT %1$s FROM %3$s e
        UNION SELECT %2$s FROM %3$s e WHERE e.token_holder = rowship.get_office_id() ON CONFLICT DO NOTHING"""
        .formatted(DIGEST, getStampDigest(1, Stamp.REVOCATION_EPOCH_STEP), changesName);
  }

  /** Records the stamps of {@code changes}. */
  public static void insertStamps(Connection connection, List<Change> changes) throws SQLException {
    ChangeRelation relation = new ChangeRelation(changes).withStamp().withRowKey();
    Sql.update(
        connection,
        "INSERT INTO rowship.revoked_row SELECT %s FROM (SELECT u.* FROM %s) e ON CONFLICT DO NOTHING"
            .formatted(getStampDigest(0, 0), relation.toSql()),
        relation.getParameters());
  }

  /** Returns the IDs of those {@code changes} whose stamps, apart from the IDs, are recorded. */
  public static List<ChangeId> findRecordedIds(Connection connection, List<Change> changes)
      throws SQLException {
    if (changes.isEmpty()) {
      return List.of();
    }
    ChangeRelation relation = new ChangeRelation(changes).withStamp().withRowKey();
    return Sql.query(
        connection,
        "SELECT e.n FROM (SELECT u.* FROM %s) e WHERE %s"
            .formatted(relation.toSql(), CONDITION.formatted(getStampDigest(0, 0))),
        row -> changes.get(row.getInt(1)).id(),
        relation.getParameters());
  }

  /**
   * Returns the time of each office's retirement, like a stamp's edit time. It is empty except at
   * the head office, which alone resolves revocations.
   */
  public static Map<Integer, Long> readRetirementTimes(Connection connection) throws SQLException {
    Map<Integer, Long> microsByOfficeId = new HashMap<>();
    Sql.forEachRow(
        connection,
        """
        SELECT office_id, int8(extract(epoch FROM min(_edited_at) - timestamptz '2000-01-01 UTC') * 1e6) FROM rowship.office_move
        WHERE new_parent_id = 0 AND old_parent_id <> 0
          AND EXISTS (SELECT FROM rowship.office WHERE id = rowship.get_office_id() AND parent_id = 0)
        GROUP BY office_id
        """,
        row -> microsByOfficeId.put(row.getInt(1), row.getLong(2)));
    return microsByOfficeId;
  }

  /** Returns the SQL condition that the conflict entry {@code e} repeats a recorded edit. */
  public static String getCondition() {
    return CONDITION.formatted(DIGEST);
  }

  /**
   * Returns the SQL condition that the conflict entry {@code e} has a recorded stamp, or is a grant
   * that directly follows a revocation.
   */
  public static String getStampCondition() {
    return "(%s OR e.token_holder <> e.origin >> 48 AND %s)"
        .formatted(
            CONDITION.formatted(getStampDigest(0, 0)),
            CONDITION.formatted(getStampDigest(2, Stamp.REVOCATION_EPOCH_STEP + 1)));
  }

  /** Returns the digest of the stamp that precedes that of {@code e} by these differences. */
  private static String getStampDigest(int versionDifference, int epochDifference) {
    return "md5(int4send(e.table_id) || timestamptz_send(e.edited_at) || sha256(e.key) || int8send(e.version::int8 - %d) || int8send(e.token_epoch::int8 - %d))::uuid"
        .formatted(versionDifference, epochDifference);
  }
}
