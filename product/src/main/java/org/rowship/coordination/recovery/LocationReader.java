package org.rowship.coordination.recovery;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.topology.AgentLocation;
import org.rowship.core.topology.DatabaseIdentity;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.pki.OfficeCredentials;
import org.rowship.storage.catalog.LocalState;

/** Reads the {@link AgentLocation} of this process. */
final class LocationReader {
  /** Linux gives the machine's own UTS namespace this constant inode, PROC_UTS_INIT_INO. */
  private static final String MACHINE_NAMESPACE = "uts:[4026531838]";

  private LocationReader() {}

  static AgentLocation readLocation(OfficeDirectory directory, Connection connection)
      throws IOException, SQLException {
    return new AgentLocation(
        readHost(),
        readDirectory(directory),
        LocalState.readOrigin(connection),
        "%s (server port %s)"
            .formatted(
                directory.getDatabase().getAddress(), Sql.queryString(connection, "SHOW port")),
        readDatabase(connection));
  }

  private static AgentLocation.Host readHost() throws IOException {
    Path machineId = Path.of("/etc/machine-id");
    Path namespace = Path.of("/proc/self/ns/uts");
    return new AgentLocation.Host(
        Files.readString(Path.of("/proc/sys/kernel/hostname")).strip(),
        Files.isReadable(machineId)
            ? Hashing.sha256().hashBytes(Files.readAllBytes(machineId)).toString()
            : "",
        Files.isSymbolicLink(namespace)
            && !Files.readSymbolicLink(namespace).toString().equals(MACHINE_NAMESPACE));
  }

  /** A local cluster is copied as a whole, so the path of its office is relative to it. */
  private static AgentLocation.Directory readDirectory(OfficeDirectory directory)
      throws IOException {
    Path path = directory.getPath();
    Path cluster = directory.getSettings().clusterDirectory();
    Path tlsDirectory = directory.getTlsDirectory();
    Path key = tlsDirectory.resolve(OfficeCredentials.KEY_FILE);
    return new AgentLocation.Directory(
        (cluster == null ? path.toRealPath() : cluster.relativize(path)).toString(),
        Files.getAttribute(tlsDirectory, "unix:ino") + " " + Files.getAttribute(key, "unix:ino"),
        ((FileTime) Files.getAttribute(key, "unix:ctime")).toMillis());
  }

  static DatabaseIdentity readDatabase(Connection connection) throws SQLException {
    String systemId =
        isCallable(connection, "pg_control_system()")
            ? Sql.queryString(connection, "SELECT system_identifier FROM pg_control_system()")
            : "";
    return new DatabaseIdentity(
        Sql.queryString(
            connection,
            "SELECT concat_ws(' ', ?::text, oid, 'rowship.local_state'::regclass::oid) FROM pg_database WHERE datname = current_database()",
            systemId),
        Database.readTimeline(connection),
        isCallable(connection, "rowship.read_directory_time()")
            ? Sql.queryLongs(
                    connection,
                    "SELECT extract(epoch FROM t)::int8 FROM rowship.read_directory_time() t WHERE t IS NOT NULL")
                .stream()
                .findFirst()
                .orElse(null)
            : null);
  }

  private static boolean isCallable(Connection connection, String signature) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT has_function_privilege(to_regprocedure(?), 'EXECUTE') IS TRUE",
        signature);
  }
}
