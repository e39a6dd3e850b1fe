package org.rowship.coordination.membership;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.OfficeRow;
import org.rowship.platform.database.Sql;

/** The rows of the membership's tables, for a caller that polls them. One thread uses it. */
public final class MembershipCache {
  /** A row's address and its transaction ID identify its version, whoever has written it. */
  private static final String DIGEST =
      """
      SELECT count(*) || ' ' || coalesce(bit_xor(hashtidextended(ctid, xmin::text::bigint << 2 | table_index)), 0) FROM (
        SELECT ctid, xmin, 0 FROM rowship.office UNION ALL SELECT ctid, xmin, 1 FROM rowship.office_move UNION ALL
        SELECT ctid, xmin, 2 FROM rowship.office_subscription UNION ALL SELECT ctid, xmin, 3 FROM rowship.office_fallback
      ) versions (ctid, xmin, table_index)
      """;

  private @Nullable String digest;
  private List<OfficeRow> officeRows = List.of();
  private Fallbacks fallbacks = Fallbacks.NONE;

  /** Reads the rows again if any has changed. */
  public void refreshRows(Connection connection) throws SQLException {
    String currentDigest = Sql.queryString(connection, DIGEST);
    if (digest == null || !digest.equals(currentDigest)) {
      officeRows = OfficeTable.readStampedRows(connection);
      fallbacks = FallbackTable.readRows(connection);
      digest = currentDigest;
    }
  }

  public List<OfficeRow> getOfficeRows() {
    return officeRows;
  }

  public Fallbacks getFallbacks() {
    return fallbacks;
  }
}
