package org.rowship.platform.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.Database;

/** One office's files: {@code office.yaml}, {@code network.yaml} and {@code tls/}. */
public final class OfficeDirectory {
  private static final String SETTINGS_FILE = "office.yaml";
  private static final String NETWORK_FILE = "network.yaml";

  /** The agent's copy of {@code rowship.office}. */
  public static final String TREE_FILE = "tree.json";

  public static final String FALLBACKS_FILE = "fallbacks.json";

  /** The newest known key of each office. */
  public static final String KEYS_FILE = "keys.json";

  /** The attempts to replace the head office. It outlasts a new enrolment. */
  public static final String PROMOTIONS_FILE = "promotions.json";

  /** Which links were open last, for a restore of the database alone. */
  public static final String LINKS_FILE = "links.json";

  private final Path path;
  private final OfficeSettings settings;
  private final NetworkConfig network;

  private OfficeDirectory(Path path, OfficeSettings settings, NetworkConfig network) {
    this.path = path;
    this.settings = settings;
    this.network = network;
  }

  public static boolean exists(Path path) {
    return Files.exists(path.resolve(SETTINGS_FILE));
  }

  public static OfficeDirectory open(Path path) throws IOException {
    Path absolutePath = path.toAbsolutePath().normalize();
    if (!exists(absolutePath)) {
      throw new IllegalArgumentException(
          "%s is not an office directory: it has no readable %s; pass --directory, or create the office with 'rowship init' or 'rowship join'"
              .formatted(absolutePath, SETTINGS_FILE));
    }
    return new OfficeDirectory(
        absolutePath,
        OfficeSettings.read(absolutePath.resolve(SETTINGS_FILE)),
        NetworkConfig.read(absolutePath.resolve(NETWORK_FILE)));
  }

  /** Writes or replaces both files. {@code office.yaml} is last, so it marks a complete office. */
  public static OfficeDirectory write(Path path, OfficeSettings settings, NetworkConfig network)
      throws IOException {
    Files.createDirectories(path);
    Files.deleteIfExists(path.resolve(TREE_FILE));
    Files.deleteIfExists(path.resolve(FALLBACKS_FILE));
    Files.deleteIfExists(path.resolve(KEYS_FILE));
    network.write(path.resolve(NETWORK_FILE));
    JvmProfile.openFile(path)
        .write(
            JvmProfile.selectProfile(FallbackRules.addDefaults(network.topology()), settings.id()));
    settings.write(path.resolve(SETTINGS_FILE));
    return open(path);
  }

  public static Path getTlsDirectory(Path path) {
    return path.resolve("tls");
  }

  public Path getTlsDirectory() {
    return getTlsDirectory(path);
  }

  /** Returns the file that lists the former primaries of the office's database. */
  public Path getPrimariesFile() {
    return path.resolve("primaries.json");
  }

  public Path getDatabasesFile() {
    return path.resolve("databases.json");
  }

  public Path getFormerLoginsFile() {
    return path.resolve("former_logins.json");
  }

  public Path getPath() {
    return path;
  }

  public int getOfficeId() {
    return settings.id();
  }

  public Database getDatabase() {
    return new Database(settings.databaseUrl());
  }

  /** Returns the bootstrap copy. The table {@code rowship.office} overrides it once it has rows. */
  public NetworkConfig getNetwork() {
    return network;
  }

  public OfficeSettings getSettings() {
    return settings;
  }

  /** Writes {@code topology} to {@code network.yaml}, if that names another head office. */
  public void updateHeadOffice(Topology topology) throws IOException {
    Path file = path.resolve(NETWORK_FILE);
    if (topology.getActiveOffices().stream().noneMatch(office -> office.id() == getOfficeId())
        || NetworkConfig.read(file).topology().getHead().id() == topology.getHead().id()) {
      return;
    }
    // Stored fallbacks can name an office's parent or a retired office, which the file must not.
    new NetworkConfig(new Topology(topology.getActiveOffices()), network.tables()).write(file);
  }

  /** Gives {@code office.yaml} the current format. */
  public void upgradeSettings() throws IOException {
    OfficeSettings.upgradeFile(path.resolve(SETTINGS_FILE));
  }
}
