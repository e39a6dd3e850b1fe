package org.rowship.storage.store;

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

  /** Returns the SQL condition that the conflict entry {@code e} repeats a recorded edit. */
  public static String getCondition() {
    return "EXISTS (SELECT FROM rowship.revoked_row r WHERE r.digest = %s OFFSET 0)"
        .formatted(DIGEST);
  }
}
