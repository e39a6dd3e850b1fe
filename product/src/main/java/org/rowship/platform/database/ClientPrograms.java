package org.rowship.platform.database;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;

/** Locates PostgreSQL's client programs. */
public final class ClientPrograms {
  private ClientPrograms() {}

  /** Prefers the server's own program to that on the PATH, which may be too old for it. */
  public static String findProgram(Connection connection, String name) throws SQLException {
    if (!Sql.queryBoolean(connection, "SELECT has_function_privilege('pg_config()', 'EXECUTE')")) {
      return name;
    }
    Path program =
        Sql.queryOne(
            connection,
            "SELECT setting FROM pg_config() WHERE name = 'BINDIR'",
            row -> Path.of(row.getString(1), name));
    return Files.isExecutable(program) ? program.toString() : name;
  }
}
