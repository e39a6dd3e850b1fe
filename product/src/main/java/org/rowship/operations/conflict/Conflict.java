package org.rowship.operations.conflict;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code rowship.conflict}, without the row values.
 *
 * @param conflictId a string, because many JSON readers round integers above 2^53
 * @param rowKey JSON text, like the new keys of key changes
 * @param editedAgain as in the view: null if it is unknown, or the conflict is resolved
 * @param editedSince whether keeping the loser may overwrite a later edit
 */
public record Conflict(
    String conflictId,
    String tableName,
    String rowKey,
    String kind,
    String state,
    @Nullable String winningOffice,
    @Nullable Instant winningEditedAt,
    @Nullable String losingOffice,
    @Nullable Instant losingEditedAt,
    @Nullable String winningChange,
    @Nullable String kept,
    @Nullable String mergeError,
    boolean loserIsDelete,
    @Nullable String winningNewKey,
    @Nullable String losingNewKey,
    @Nullable Boolean editedAgain,
    boolean editedSince,
    @Nullable Instant resolvedAt,
    @Nullable String resolvedBy) {
  /** Adds the winner as a resolution found it, which {@link #COLUMNS} prefer to today's. */
  static final String SOURCE =
      """
      rowship.conflict c, LATERAL (SELECT resolved_winning_row, resolved_winning_origin, resolved_winning_edited_at
        FROM rowship.conflict_detail d WHERE d.conflict_id = c.conflict_id LIMIT 1) d
      """;

  static final String COLUMNS =
      "conflict_id, table_name, row_key, kind, state, coalesce(rowship.get_office_name(resolved_winning_origin >> 48), winning_office) AS winning_office,"
          + " coalesce(resolved_winning_edited_at, winning_edited_at) AS winning_edited_at, losing_office, losing_edited_at, winning_change, kept, merge_error,"
          + " losing_row IS NULL AS loser_is_delete, winning_new_key, losing_new_key, edited_again, resolved_at, resolved_by";

  /** The state of a conflict, as in SQL. */
  public enum State {
    OPEN,
    PROVISIONAL,
    SUPERSEDED,
    RESOLVED
  }

  /**
   * Selects conflicts. A null component selects all.
   *
   * @param table a name as in SQL
   * @param key a JSON object, or parts of the key's values, separated by commas
   */
  public record Filter(
      State state,
      @Nullable String table,
      @Nullable String losingOffice,
      @Nullable String kind,
      @Nullable String key,
      @Nullable List<Long> conflictIds) {
    public Filter(State state, @Nullable String table) {
      this(state, table, null, null, null, null);
    }
  }

  /** A sort order. The time and the office are the loser's. */
  public enum Order {
    NEWEST,
    OLDEST,
    KEY,
    KEY_DESCENDING,
    OFFICE,
    KIND
  }

  /** A row that a resolution has deleted or changed. {@code values} is JSON text. */
  public record ReplacedRow(String table, String values) {}

  /** Conflicts in the order of their IDs. {@code nextCursor} is null on the last page. */
  public record Page(List<Conflict> conflicts, @Nullable String nextCursor) {}

  /**
   * A conflict with both rows. A row that does not exist was deleted.
   *
   * @param winnerIsHistorical whether the winner is as its resolution found it, and not as it is
   *     now
   * @param absentSidesByColumn "winning" or "losing", if that row was logged without the column
   */
  public record Comparison(
      Conflict conflict,
      boolean winnerExists,
      boolean loserExists,
      boolean winnerIsHistorical,
      List<Column> columns,
      Map<String, String> absentSidesByColumn) {}

  /** One column's values in text form. */
  public record Column(
      String name,
      @Nullable String winningValue,
      @Nullable String losingValue,
      boolean different) {}

  public String formatEditedAgain() {
    if (editedAgain == null) {
      return editedSince ? "possibly" : "-";
    }
    return editedAgain ? "yes" : "no";
  }

  static Conflict read(ResultSet row) throws SQLException {
    Boolean editedAgain = row.getObject("edited_again", Boolean.class);
    return new Conflict(
        row.getString("conflict_id"),
        row.getString("table_name"),
        row.getString("row_key"),
        row.getString("kind"),
        row.getString("state"),
        row.getString("winning_office"),
        readInstant(row, "winning_edited_at"),
        row.getString("losing_office"),
        readInstant(row, "losing_edited_at"),
        row.getString("winning_change"),
        row.getString("kept"),
        row.getString("merge_error"),
        row.getBoolean("loser_is_delete"),
        row.getString("winning_new_key"),
        row.getString("losing_new_key"),
        editedAgain,
        !Boolean.FALSE.equals(editedAgain) && row.getString("kept") == null,
        readInstant(row, "resolved_at"),
        row.getString("resolved_by"));
  }

  private static @Nullable Instant readInstant(ResultSet row, String column) throws SQLException {
    OffsetDateTime time = row.getObject(column, OffsetDateTime.class);
    return time == null ? null : time.toInstant();
  }
}
