package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;

/** The columns that Rowship adds to a replicated table. */
public final class StampColumns {
  public static final List<String> NAMES =
      List.of(
          "_counter",
          "_origin",
          "_origin_counter",
          "_version",
          "_edited_at",
          "_token_epoch",
          "_token_holder",
          "_source");

  /** The default of {@code _counter} in an insert, before the trigger stamps the row. */
  public static final long UNSET_COUNTER = -Long.MAX_VALUE;

  private StampColumns() {}

  /**
   * Adds the columns without rewriting the table. The existing rows get the change ID {@code seed}.
   *
   * @param tokenHolder the first holder of the existing rows, or 0 if they are not protected
   */
  static void addColumns(Connection connection, String tableName, ChangeId seed, int tokenHolder)
      throws SQLException {
    Sql.execute(
        connection,
        """
        ALTER TABLE %1$s
          ADD _counter bigint NOT NULL DEFAULT %3$s, ADD _origin bigint NOT NULL DEFAULT %2$s,
          ADD _origin_counter bigint NOT NULL DEFAULT %3$s, ADD _version bigint NOT NULL DEFAULT 1,
          ADD _edited_at timestamptz NOT NULL DEFAULT now(), ADD _token_epoch int NOT NULL DEFAULT 0,
          ADD _token_holder smallint NOT NULL DEFAULT %4$s, ADD _source smallint NOT NULL DEFAULT %5$s;
        ALTER TABLE %1$s ALTER _counter SET DEFAULT %6$s
        """
            .formatted(
                tableName,
                seed.origin(),
                seed.counter(),
                tokenHolder,
                seed.getOfficeId(),
                UNSET_COUNTER));
  }
}
