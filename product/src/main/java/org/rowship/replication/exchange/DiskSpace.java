package org.rowship.replication.exchange;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Checkpoints;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.ServerHost;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.text.Units;
import org.rowship.replication.exchange.ServerFileSystems.FileSystem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The free space of the file systems that a merge writes. */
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
      SELECT directory, current_setting('data_directory'), coalesce(nullif(location, ''), directory), sum(size)::int8 FROM (
        SELECT tablespace, size FROM file
        UNION ALL SELECT dattablespace, size FROM file WHERE relkind = 'i'
        UNION ALL SELECT NULL, least((SELECT sum(size) FROM file), greatest(0, pg_size_bytes(current_setting('max_wal_size')) - sum(size)))
        FROM pg_ls_waldir()) required (tablespace, size), pg_tablespace_location(tablespace) location,
        LATERAL (SELECT CASE WHEN tablespace IS NULL THEN 'pg_wal' WHEN location = '' THEN 'base' ELSE 'pg_tblspc/' || tablespace END) d (directory)
      GROUP BY directory, location
      """;

  /** The WAL also bounds the growth of the tables. */
  private static final String REMAINING_BUDGET_BYTES =
      "SELECT greatest(0, unmeasured_disk_bytes - (pg_current_wal_insert_lsn() - '0/0' - ?)) FROM rowship.retention";

  /** Each measurement by the server starts several processes. */
  private static final Duration SERVER_INTERVAL = Duration.ofMillis(200);

  /**
   * The server stops if it cannot create a WAL file, so this much of a separate WAL disk counts as
   * used. It is four files of the default size.
   */
  private static final long RESERVED_WAL_BYTES = 64 << 20;

  /**
   * A directory that the merge writes.
   *
   * @param name relative to the data directory
   * @param store that of the directory if {@code isVisible}, or else that of the data directory if
   *     the agent can see it
   */
  private record Directory(
      String name, long requiredBytes, @Nullable FileStore store, boolean isVisible) {}

  private record Usage(long requiredBytes, long freeBytes) {}

  private final List<Directory> directories;
  private final boolean asksServer;
  private Map<String, FileSystem> serverFileSystems = Map.of();
  private final long startLsn;

  /** What remains of the declared free space, or null if each directory is measured. */
  private @Nullable Long remainingBudgetBytes;

  private Deadline serverExpiry = Deadline.after(SERVER_INTERVAL);

  /**
   * Takes the names of the merged tables and their partitions. With {@code mayAskServer}, the
   * server measures the directories that the agent cannot see.
   */
  DiskSpace(Connection connection, List<String> tableNames, boolean mayAskServer)
      throws SQLException {
    boolean isLocal = ServerHost.isLocal(connection);
    directories =
        Sql.query(
            connection,
            REQUIRED_BYTES,
            row -> {
              // The agent's user can usually see the data directory, but not into it.
              Path dataDirectory = Path.of(row.getString(2));
              FileStore store = isLocal ? findStore(dataDirectory.resolve(row.getString(3))) : null;
              return new Directory(
                  row.getString(1),
                  row.getLong(4),
                  isLocal && store == null ? findStore(dataDirectory) : store,
                  store != null);
            },
            (Object) tableNames.toArray(String[]::new));
    asksServer =
        mayAskServer
            && !directories.stream().allMatch(Directory::isVisible)
            && ServerFileSystems.isInstalled(connection);
    startLsn = Sql.queryLong(connection, "SELECT pg_current_wal_insert_lsn() - '0/0'");
    askServer(connection);
  }

  public static DiskSpace ofReplicatedTables(Connection connection) throws SQLException {
    return new DiskSpace(
        connection, ExchangeConditions.readTableNames(connection), /* mayAskServer= */ true);
  }

  /**
   * Returns the least free space for {@code tableName} and its WAL, or else the declared free
   * space.
   */
  public static long readFreeBytesForTable(Connection connection, String tableName)
      throws SQLException {
    long freeBytes =
        new DiskSpace(connection, List.of(tableName), /* mayAskServer= */ true).readFreeBytes();
    return freeBytes < Long.MAX_VALUE
        ? freeBytes
        : Sql.queryLong(connection, "SELECT unmeasured_disk_bytes FROM rowship.retention");
  }

  /**
   * Runs a checkpoint, unless each file system has space for a merge of {@code mergeBytes} beside
   * the files that were dropped since the last one. Crash recovery creates those again, and the
   * server does not start if they do not fit. They are at most the tables and one set of shadows.
   * The WAL can meanwhile grow to {@code max_wal_size}.
   */
  public static void reclaimDroppedFiles(Connection connection, long mergeBytes)
      throws SQLException {
    long maxWalBytes =
        Sql.queryLong(connection, "SELECT pg_size_bytes(current_setting('max_wal_size'))");
    if (ofReplicatedTables(connection).readUsages().stream()
        .anyMatch(
            usage -> usage.freeBytes() < 3 * (usage.requiredBytes() + mergeBytes) + maxWalBytes)) {
      Checkpoints.runIfPermitted(connection);
    }
  }

  /** Repeats the server's measurement, unless it is recent. */
  public void refresh(ConnectionPool pool) throws SQLException {
    if (asksServer && serverExpiry.isExpired()) {
      pool.run(this::askServer);
    }
  }

  private void askServer(Connection connection) throws SQLException {
    if (asksServer) {
      serverFileSystems = ServerFileSystems.readFileSystems(connection);
      boolean isMeasured =
          directories.stream()
              .allMatch(
                  directory ->
                      directory.isVisible() || serverFileSystems.containsKey(directory.name()));
      remainingBudgetBytes =
          isMeasured ? null : Sql.queryLong(connection, REMAINING_BUDGET_BYTES, startLsn);
      serverExpiry = Deadline.after(SERVER_INTERVAL);
    }
  }

  /** Returns what to append to a message about missing space. */
  public String describeBudget() {
    return remainingBudgetBytes == null
        ? ""
        : "; the server cannot run df, so declare its free space in rowship.retention.unmeasured_disk_bytes";
  }

  /** Returns the least free space of the file systems. */
  public long readFreeBytes() throws SQLException {
    return readUsages().stream().mapToLong(Usage::freeBytes).min().orElse(Long.MAX_VALUE);
  }

  /** Returns the free space of the file system that has most of the tables. */
  public long readFreeTableBytes() throws SQLException {
    return readUsages().stream()
        .max(Comparator.comparingLong(Usage::requiredBytes))
        .map(Usage::freeBytes)
        .orElse(Long.MAX_VALUE);
  }

  /** Refuses an exchange that would not fit. Its shadows already have {@code loadedBytes}. */
  void checkExchangeFits(long loadedBytes) throws SQLException {
    for (Usage usage : readUsages()) {
      long freeBytes = usage.freeBytes() + loadedBytes;
      if (freeBytes < usage.requiredBytes()) {
        throw new ExchangeRefusedException(
            "shadow tables need %s of disk space, and %s are free"
                .formatted(Units.formatBytes(usage.requiredBytes()), Units.formatBytes(freeBytes)));
      }
    }
  }

  private Collection<Usage> readUsages() throws SQLException {
    Map<Object, Usage> usages = new HashMap<>();
    for (Directory directory : directories) {
      FileSystem fileSystem = serverFileSystems.get(directory.name());
      if (fileSystem == null && directory.store() != null) {
        fileSystem = measureStore(directory.store());
      }
      if (fileSystem != null) {
        long reservedBytes = directory.name().equals("pg_wal") ? RESERVED_WAL_BYTES : 0;
        usages.merge(
            fileSystem.identity(),
            new Usage(
                directory.requiredBytes(), Math.max(0, fileSystem.freeBytes() - reservedBytes)),
            (first, second) ->
                new Usage(
                    first.requiredBytes() + second.requiredBytes(),
                    Math.max(first.freeBytes(), second.freeBytes())));
      }
    }
    if (remainingBudgetBytes != null) {
      long requiredBytes = directories.stream().mapToLong(Directory::requiredBytes).sum();
      usages.put(this, new Usage(requiredBytes, remainingBudgetBytes));
    }
    return usages.values();
  }

  private static @Nullable FileStore findStore(Path directory) {
    try {
      return Files.getFileStore(directory);
    } catch (IOException e) {
      LOG.debug("cannot read the file system of {}", directory, e);
      return null;
    }
  }

  private static FileSystem measureStore(FileStore store) throws SQLException {
    try {
      return new FileSystem(store, store.getUsableSpace());
    } catch (IOException e) {
      throw new SQLException("cannot read the free space of " + store, e);
    }
  }
}
