package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaScripts;

/** Asks the database server for the free space of its directories. */
final class ServerFileSystems {
  /** The groups are the directory, the available KiB and the mount point. */
  private static final Pattern LINE = Pattern.compile("(?m)^(\\S+) .* (-?\\d+) +\\d+% +(/.*)$");

  /** Directories on the same file system have an equal {@code identity}. */
  record FileSystem(Object identity, long freeBytes) {}

  private ServerFileSystems() {}

  static boolean isInstalled(Connection connection) throws SQLException {
    return SchemaScripts.isInstalled(connection, "superuser/41_free_space.sql");
  }

  /** The keys are relative to the data directory. The result is empty if the server cannot tell. */
  static Map<String, FileSystem> readFileSystems(Connection connection) throws SQLException {
    return LINE.matcher(
            Sql.queryString(connection, "SELECT coalesce(rowship.read_free_space(), '')"))
        .results()
        .collect(
            Collectors.toMap(
                line -> line.group(1),
                line ->
                    new FileSystem(
                        line.group(3), Math.max(0, 1024 * Long.parseLong(line.group(2))))));
  }
}
