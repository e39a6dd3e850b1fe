package org.rowship.platform.database;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the defaults that the server gives to new sessions. The JDBC driver always replaces the
 * time zone at login, so psql reads that one.
 */
public final class ActiveSettings {
  private static final Logger LOG = LoggerFactory.getLogger(ActiveSettings.class);
  private static final int TIMEOUT_SECONDS = 20;

  /** It has no row if a role, the database or the URL sets the zone, or on another server. */
  private static final String TIME_ZONE_QUERY =
      """
      SELECT setting FROM pg_settings WHERE name = 'TimeZone' AND extract(epoch FROM pg_postmaster_start_time()) = %s
        AND source IN ('default', 'environment variable', 'configuration file', 'command line')
      """;

  private ActiveSettings() {}

  /** Does nothing unless the server has loaded its configuration since the last call. */
  public static void recordSettings(Database database, Connection connection) throws SQLException {
    if (Sql.queryBoolean(connection, "SELECT rowship.find_recorded_setting('timezone') IS NULL")) {
      // A reload after this time outdates the record.
      String readAt = Sql.queryString(connection, "SELECT statement_timestamp()::text");
      Sql.call(
          connection,
          "SELECT rowship.record_active_settings(?::text, ?::timestamptz)",
          findTimeZone(database, connection),
          readAt);
    }
  }

  private static @Nullable String findTimeZone(Database database, Connection connection)
      throws SQLException {
    String startTime =
        Sql.queryString(connection, "SELECT extract(epoch FROM pg_postmaster_start_time())::text");
    ProcessBuilder builder =
        new ProcessBuilder(
            ClientPrograms.findProgram(connection, "psql"),
            "-XAtw",
            "--command=" + TIME_ZONE_QUERY.formatted(startTime));
    builder.environment().remove("PGTZ");
    try {
      String zone = runClient(builder, database);
      return zone.isEmpty() ? null : zone;
    } catch (IOException e) {
      LOG.info(
          "taking the server's time zone from its files, because psql failed: {}", e.toString());
      return null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while psql read the server's time zone", e);
    }
  }

  private static String runClient(ProcessBuilder builder, Database database)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("rowship-psql-");
    try {
      Path output = directory.resolve("stdout");
      Path errors = directory.resolve("stderr");
      LibpqLogin.addLogin(builder, database, "-c search_path=pg_catalog", directory);
      Process process =
          builder.redirectOutput(output.toFile()).redirectError(errors.toFile()).start();
      try {
        if (!process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
          throw new IOException("timeout after " + TIMEOUT_SECONDS + " s");
        } else if (process.exitValue() != 0) {
          throw new IOException(Files.readString(errors).strip());
        }
        return Files.readString(output).strip();
      } finally {
        process.destroyForcibly();
      }
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
