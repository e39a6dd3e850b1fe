package org.rowship.operations.server;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.ServerHost;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.AgentRole;

/** Measures the database's host, which need not be this one. */
public final class HostProbe {
  /** Prints the free KiB, the memory in KiB and the control group's limit in bytes, if any. */
  private static final String PROGRAM =
      "echo $(df -Pk pg_wal/ | awk 'NR == 2 { print $4 }') $(awk '/^MemTotal/ { print $2 }' /proc/meminfo)"
          + " $(cat /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes 2>/dev/null)";

  private static final String RESULT =
      """
      SELECT least(part[2]::int8 * 1024, part[3]::numeric)::int8, part[1]::int8 * 1024
      FROM pg_temp.rowship_host, regexp_matches(line, '^(\\d+) (\\d+) ?(\\d+)?') part
      """;

  private HostProbe() {}

  /** Returns null if the host is another one and the role is no superuser, or it is not Linux. */
  public static @Nullable HostResources measureHost(Connection connection) throws SQLException {
    List<HostResources> results =
        AgentRole.isSuperuser(connection) ? runProgram(connection) : measureThisHost(connection);
    return results.isEmpty() ? null : results.get(0);
  }

  private static List<HostResources> runProgram(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "CREATE TEMP TABLE rowship_host (line text); COPY pg_temp.rowship_host FROM PROGRAM "
            + Sql.quoteLiteral(PROGRAM));
    List<HostResources> results =
        Sql.query(connection, RESULT, row -> new HostResources(row.getLong(1), row.getLong(2)));
    Sql.execute(connection, "DROP TABLE pg_temp.rowship_host");
    return results;
  }

  private static List<HostResources> measureThisHost(Connection connection) throws SQLException {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Sql.query(
            connection,
            "SELECT current_setting('data_directory') WHERE ?",
            row -> new File(row.getString(1)),
            ServerHost.isLocal(connection))
        .stream()
        .filter(File::isDirectory)
        .map(directory -> new HostResources(memoryBytes, directory.getUsableSpace()))
        .toList();
  }
}
