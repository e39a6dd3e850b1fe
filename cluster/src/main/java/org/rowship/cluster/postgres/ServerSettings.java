package org.rowship.cluster.postgres;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.rowship.operations.server.HostResources;

/** The PostgreSQL settings of a local cluster. */
public final class ServerSettings {
  private ServerSettings() {}

  /** Sizes each server as set-up would, given its share of the memory and the free disk space. */
  public static Map<String, String> create(
      Path directory, int officeCount, Map<String, String> overrides) throws IOException {
    Map<String, String> settings = new LinkedHashMap<>();
    settings.put("listen_addresses", "127.0.0.1");
    settings.put("unix_socket_directories", "");
    settings.put("wal_level", "logical");
    settings.put("track_commit_timestamp", "on");
    settings.put("fsync", "on");
    settings.put("max_prepared_transactions", "20");
    settings.put("max_connections", "200");
    new HostResources(getMemoryBytes(), Files.getFileStore(directory).getUsableSpace())
        .divideBy(officeCount)
        .computeSizesMib()
        .forEach((name, sizeMib) -> settings.put(name, sizeMib + "MB"));
    // A killed server whose directory is deleted would leave its files in /dev/shm.
    settings.put("dynamic_shared_memory_type", "mmap");
    overrides.forEach(
        (name, value) -> {
          if (!name.matches("[A-Za-z_][\\w.]*") || name.equalsIgnoreCase("port")) {
            throw new IllegalArgumentException("'" + name + "' is not a setting that can be set");
          }
          settings.put(name, value);
        });
    return settings;
  }

  /** Returns the memory of the machine, or of the container. */
  public static long getMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  static String formatFile(Map<String, String> settings) {
    StringBuilder text = new StringBuilder("# Written at each start. Use ALTER SYSTEM instead.\n");
    settings.forEach(
        (name, value) ->
            text.append(name)
                .append(" = '")
                .append(value.replace("\\", "\\\\").replace("'", "''").replace("\n", "\\n"))
                .append("'\n"));
    return text.toString();
  }
}
