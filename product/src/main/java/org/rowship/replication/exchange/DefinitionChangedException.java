package org.rowship.replication.exchange;

import java.sql.SQLException;

/** DDL or a migration has outdated the shadows. A new exchange can succeed. */
public final class DefinitionChangedException extends SQLException {
  private static final long serialVersionUID = 1L;

  DefinitionChangedException() {
    super("a table's definition changed while its shadow was built");
  }
}
