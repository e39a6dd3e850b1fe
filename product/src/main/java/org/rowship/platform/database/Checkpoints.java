package org.rowship.platform.database;

import java.sql.Connection;
import java.sql.SQLException;

/** Checkpoints that the agent requests. */
public final class Checkpoints {
  private Checkpoints() {}

  /** An upgraded office has the role only after a superuser has run {@code rowship upgrade}. */
  public static void runIfPermitted(Connection connection) throws SQLException {
    if (Sql.queryBoolean(connection, "SELECT pg_has_role('pg_checkpoint', 'USAGE')")) {
      Sql.execute(connection, "CHECKPOINT");
    }
  }
}
