package org.rowship.coordination.token;

import com.fasterxml.jackson.annotation.JsonRawValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.platform.text.TextTable;

/**
 * The token of one row, as one office knows it.
 *
 * @param holder null if the row is not protected
 */
public record TokenStatus(
    String table,
    @JsonRawValue String rowKey,
    @Nullable String holder,
    long epoch,
    boolean writable,
    boolean suspended) {

  /** {@code table} is qualified, and each key is JSON text. */
  public static List<TokenStatus> readAll(Connection connection, String table, List<String> keys)
      throws SQLException {
    return Sql.query(
        connection,
        "SELECT k::text, s.* FROM unnest(?::text[]::jsonb[]) k, rowship.get_token_status(?::regclass, k) s",
        row ->
            new TokenStatus(
                table,
                row.getString(1),
                row.getString(2),
                row.getLong(3),
                row.getBoolean(4),
                row.getBoolean(5)),
        keys.toArray(String[]::new),
        table);
  }

  public static String formatText(List<TokenStatus> statuses) {
    TextTable text = new TextTable("KEY", "HOLDER", "EPOCH", "WRITABLE HERE");
    for (TokenStatus status : statuses) {
      text.addRow(
          status.rowKey,
          Objects.requireNonNullElse(status.holder, "(unprotected)"),
          String.valueOf(status.epoch),
          status.writable ? "yes" : status.suspended ? "no, suspended" : "no");
    }
    return text.toString();
  }
}
