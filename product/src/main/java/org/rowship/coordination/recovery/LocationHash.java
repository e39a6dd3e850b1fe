package org.rowship.coordination.recovery;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;

/**
 * Formats 2 and 3 record an agent's location only as one hash of its host, its directory, the
 * server's port and two OIDs. A restored dump has other OIDs, but its slot's name has the earlier
 * ones.
 */
public final class LocationHash {
  private static final int MAX_PORT = 65_535;

  /** A new container has another host name, so it is compared only if its slot is missing. */
  private static final String READ_RECORD =
      """
      SELECT location_hash, replace(substr(l.slot_name, length('rowship_') + 1), '_', ' '),
        (SELECT concat_ws(' ', oid, 'rowship.local_state'::regclass::oid) FROM pg_database WHERE datname = current_database())
      FROM rowship.copy_priority, rowship.local_state l
      WHERE location IS NULL AND location_hash IS NOT NULL AND l.slot_name IS NOT NULL AND started_origin <> rowship.get_origin()
        AND NOT (? AND l.slot_name IN (SELECT slot_name FROM pg_replication_slots))
      """;

  private record StoredHash(HashCode hash, List<String> oidPairs) {}

  private LocationHash() {}

  /** Returns the part of the hashed text that differs between hosts and between directories. */
  public static String readAgentLocation(OfficeDirectory directory) throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/hostname"))
        + directory.getTlsDirectory().toRealPath();
  }

  /**
   * Returns whether the database has only such a record, has restarted since, and had its agent on
   * another host or in another directory. The port does not count.
   */
  static boolean hasAgentMoved(
      OfficeDirectory directory, Connection connection, boolean isContainer)
      throws IOException, SQLException {
    String location = readAgentLocation(directory);
    return Sql.queryFirst(
            connection,
            READ_RECORD,
            row ->
                new StoredHash(
                    HashCode.fromString(row.getString(1)),
                    List.of(row.getString(2), row.getString(3))),
            isContainer)
        .filter(stored -> !matchesAnyPort(stored, location))
        .isPresent();
  }

  private static boolean matchesAnyPort(StoredHash stored, String location) {
    return stored.oidPairs.stream()
        .distinct()
        .flatMap(
            oids ->
                IntStream.rangeClosed(1, MAX_PORT)
                    .mapToObj(port -> location + " " + port + " " + oids))
        .anyMatch(
            text -> Hashing.sha256().hashString(text, StandardCharsets.UTF_8).equals(stored.hash));
  }
}
