package org.rowship.storage.catalog;

import java.util.List;

/** The tables of the schema {@code rowship} that are replicated themselves. */
public final class InternalTables {
  public static final List<String> NAMES =
      List.of(
          "rowship.office",
          "rowship.resolution",
          "rowship.schema_version",
          "rowship.discarded_entry",
          "rowship.office_move",
          "rowship.replaced_row",
          TokenSql.TABLE_TOKEN_NAME);

  private InternalTables() {}
}
