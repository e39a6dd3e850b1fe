package org.rowship.replication.exchange;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.platform.database.Sql;
import org.rowship.platform.text.Units;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The free space of the file systems that a merge writes. It sees none of a server on another host.
 */
public final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

  /**
   * An exchange needs the size of each table and index, sort files for the indexes, and as much WAL
   * until checkpoints recycle it.
   */
  private static final String REQUIRED_BYTES =
      """
      WITH member AS (SELECT unnest(?::text[]::regclass[])::oid), file AS (
        SELECT coalesce(nullif(reltablespace, 0), dattablespace) AS tablespace, dattablespace, relkind, pg_table_size(c.oid) AS size
        FROM pg_class c, pg_database WHERE datname = current_database()
          AND c.oid IN (TABLE member UNION SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE member)))
      SELECT current_setting('data_directory'), coalesce(nullif(directory, ''), 'base'), sum(size)::int8 FROM (
        SELECT pg_tablespace_location(tablespace), size FROM file
        UNION ALL SELECT pg_tablespace_location(dattablespace), size FROM file WHERE relkind = 'i'
        UNION ALL SELECT 'pg_wal', least((SELECT sum(size) FROM file), greatest(0, pg_size_bytes(current_setting('max_wal_size')) - sum(size)))
        FROM pg_ls_waldir()) required (directory, size)
      WHERE inet_server_addr() IS NOT DISTINCT FROM inet_client_addr() GROUP BY directory
      """;

  private final Map<FileStore, Long> requiredBytes = new HashMap<>();

  /** Takes the names of the merged tables and their partitions. */
  public DiskSpace(Connection connection, List<String> tableNames) throws SQLException {
    Sql.forEachRow(
        connection,
        REQUIRED_BYTES,
        row -> {
          // The agent's user can usually see the data directory, but not into it.
          Path dataDirectory = Path.of(row.getString(1));
          for (Path directory : List.of(dataDirectory.resolve(row.getString(2)), dataDirectory)) {
            try {
              requiredBytes.merge(Files.getFileStore(directory), row.getLong(3), Long::sum);
              return;
            } catch (IOException e) {
              LOG.debug("cannot read the file system of {}", directory, e);
            }
          }
        },
        (Object) tableNames.toArray(String[]::new));
  }

  /** Returns the least free space of the file systems. */
  public long readFreeBytes() throws SQLException {
    long freeBytes = Long.MAX_VALUE;
    for (FileStore store : requiredBytes.keySet()) {
      freeBytes = Math.min(freeBytes, readFreeBytes(store));
    }
    return freeBytes;
  }

  /** Returns the free space of the file system that has most of the tables. */
  public long readFreeTableBytes() throws SQLException {
    return requiredBytes.isEmpty()
        ? Long.MAX_VALUE
        : readFreeBytes(
            Collections.max(requiredBytes.entrySet(), Map.Entry.comparingByValue()).getKey());
  }

  /** Refuses an exchange that would not fit. Its shadows already have {@code loadedBytes}. */
  void checkExchangeFits(long loadedBytes) throws SQLException {
    for (Map.Entry<FileStore, Long> required : requiredBytes.entrySet()) {
      long freeBytes = readFreeBytes(required.getKey()) + loadedBytes;
      if (freeBytes < required.getValue()) {
        throw new ExchangeRefusedException(
            "shadow tables need %s of disk space, and %s are free"
                .formatted(Units.formatBytes(required.getValue()), Units.formatBytes(freeBytes)));
      }
    }
  }

  private static long readFreeBytes(FileStore store) throws SQLException {
    try {
      return store.getUsableSpace();
    } catch (IOException e) {
      throw new SQLException("cannot read the free space of " + store, e);
    }
  }
}
