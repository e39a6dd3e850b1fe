package org.rowship.app.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.OfficeSettings;
import org.rowship.platform.config.PrivateFiles;
import org.rowship.storage.catalog.StoredFormat;
import picocli.CommandLine.Option;

/** The options that select the office at which a command runs. */
public final class OfficeOptions {
  @Option(
      names = "--directory",
      paramLabel = "DIR",
      defaultValue = "${env:ROWSHIP_DIRECTORY:-.}",
      description =
          "An office's or a local cluster's directory. Default: ROWSHIP_DIRECTORY, or the current one.")
  private Path directory;

  @Option(
      names = "--office",
      paramLabel = "NAME",
      description = "The office, if DIR is a local cluster. Default: the head office.")
  private @Nullable String officeName;

  /** Opens the office that a command names in a positional parameter. */
  public OfficeDirectory open(String name) throws IOException {
    if (officeName != null && !officeName.equals(name)) {
      throw new IllegalArgumentException(
          "--office is '" + officeName + "', but OFFICE is '" + name + "'");
    }
    officeName = name;
    return open();
  }

  public OfficeDirectory open() throws IOException {
    Path clusterFile = directory.resolve("cluster.json");
    if (Files.exists(clusterFile)) {
      var cluster = Json.MAPPER.readTree(clusterFile.toFile());
      String name = officeName == null ? cluster.path("head").asText() : officeName;
      if (!cluster.path("offices").has(name)) {
        throw new IllegalArgumentException(
            "the cluster in " + directory + " has no office '" + name + "'");
      }
      return OfficeDirectory.open(directory.resolve(name));
    }
    OfficeDirectory office = OfficeDirectory.open(directory);
    if (officeName != null && !officeName.equals(office.getSettings().name())) {
      throw new IllegalArgumentException(
          "--office is '%s', but %s is the directory of '%s'"
              .formatted(officeName, directory, office.getSettings().name()));
    }
    return office;
  }

  /** Makes {@code office} the default of its local cluster's commands, if it is in one. */
  static void recordClusterHead(OfficeDirectory office) throws IOException {
    Path cluster = office.getSettings().clusterDirectory();
    if (cluster != null) {
      Path file = cluster.resolve("cluster.json");
      ObjectNode content = (ObjectNode) Json.MAPPER.readTree(file.toFile());
      PrivateFiles.writeText(
          file, content.put("head", office.getSettings().name()).toPrettyString() + "\n");
    }
  }

  /** Connects to the office's database, which must have this release's format. */
  Connection connect() throws IOException, SQLException {
    Connection connection = open().getDatabase().connect();
    StoredFormat.requireCurrent(connection);
    return connection;
  }

  /** Returns the URL of a local cluster's superuser, ROWSHIP_DATABASE, or the agent's URL. */
  String findSuperuserUrl(OfficeDirectory office) throws IOException {
    OfficeSettings settings = office.getSettings();
    Path cluster = settings.clusterDirectory();
    return cluster == null
        ? Objects.requireNonNullElse(System.getenv("ROWSHIP_DATABASE"), settings.databaseUrl())
        : Json.MAPPER
            .readTree(cluster.resolve("cluster.json").toFile())
            .path("offices")
            .path(settings.name())
            .path("admin_url")
            .asText();
  }
}
