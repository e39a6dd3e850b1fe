package org.rowship.platform.config;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rowship.core.route.RouteDelays;
import org.rowship.core.topology.Office;
import org.rowship.core.version.FormatVersion;

/**
 * The contents of {@code office.yaml}.
 *
 * @param listen where the agent accepts its children; null if it accepts none
 * @param adminListen the loopback address of the agent's administration endpoint
 * @param socksProxy the SOCKS5 proxy through which the agent dials its parent and its fallbacks
 * @param bandwidthMbitS the cap of each of the office's links, in each direction
 * @param clusterDirectory the local cluster that this office belongs to
 */
public record OfficeSettings(
    String name,
    int id,
    String databaseUrl,
    @Nullable HostAndPort listen,
    HostAndPort adminListen,
    @Nullable HostAndPort socksProxy,
    @Nullable Double bandwidthMbitS,
    @Nullable Path clusterDirectory,
    RouteDelays routeDelays) {
  public static final String DEFAULT_ADMIN_LISTEN = "127.0.0.1:7481";
  private static final Pattern FORMAT_ENTRY =
      Pattern.compile("(?m)^([^#\\n]*\\bformat[\"']?\\s*:\\s*[\"']?)\\d+\\b");

  public OfficeSettings {
    if (!isLoopback(adminListen)) {
      throw new IllegalArgumentException(
          "admin_listen must be a loopback address, but is " + adminListen);
    } else if (listen != null
        && listen.getPort() == adminListen.getPort()
        && List.of(adminListen.getHost(), "0.0.0.0", "::").contains(listen.getHost())) {
      throw new IllegalArgumentException(
          "listen %s and admin_listen %s have the same port; choose another with --admin-listen, or in office.yaml"
              .formatted(listen, adminListen));
    }
  }

  public OfficeSettings withDatabaseUrl(String url) {
    return new OfficeSettings(
        name,
        id,
        url,
        listen,
        adminListen,
        socksProxy,
        bandwidthMbitS,
        clusterDirectory,
        routeDelays);
  }

  /** Parses {@code host:port}. */
  public static HostAndPort parseAddress(String text) {
    HostAndPort address = HostAndPort.fromString(text);
    if (address.getPortOrDefault(0) == 0 || address.getHost().isEmpty()) {
      throw new IllegalArgumentException("expected host:port, but got '" + text + "'");
    }
    return address;
  }

  static OfficeSettings read(Path file) throws IOException {
    YamlMapping root = YamlMapping.read(file);
    if (root.getInteger("format", FormatVersion.OLDEST, Integer.MAX_VALUE)
        > FormatVersion.CURRENT) {
      throw root.createValueError(
          "format", "at most " + FormatVersion.CURRENT + " for Rowship " + FormatVersion.RELEASE);
    }
    root.checkKeys(
        List.of(
            "format",
            "name",
            "id",
            "database",
            "listen",
            "admin_listen",
            "socks_proxy",
            "bandwidth_mbit_s",
            "cluster_directory",
            "failover_delay",
            "failback_delay"));
    root.checkDatabaseUrl("database");
    HostAndPort adminListen =
        Objects.requireNonNullElse(
            root.findAddress("admin_listen"), parseAddress(DEFAULT_ADMIN_LISTEN));
    if (!isLoopback(adminListen)) {
      throw root.createValueError("admin_listen", "a loopback address");
    }
    String clusterDirectory = root.findString("cluster_directory");
    return new OfficeSettings(
        root.getString("name"),
        root.getInteger("id", 1, Office.MAX_ID),
        root.getString("database"),
        root.findAddress("listen"),
        adminListen,
        root.findAddress("socks_proxy"),
        root.findPositiveNumber("bandwidth_mbit_s"),
        clusterDirectory == null ? null : file.resolveSibling(clusterDirectory).normalize(),
        new RouteDelays(
            root.getDuration("failover_delay", RouteDelays.DEFAULT.failover()),
            root.getDuration("failback_delay", RouteDelays.DEFAULT.failback())));
  }

  /** No format has removed a key, so the rest of the text stays, with its comments. */
  static void upgradeFile(Path file) throws IOException {
    if (YamlMapping.read(file).getInteger("format", FormatVersion.OLDEST, Integer.MAX_VALUE)
        < FormatVersion.CURRENT) {
      PrivateFiles.replaceText(
          file.toRealPath(),
          FORMAT_ENTRY
              .matcher(Files.readString(file))
              .replaceFirst("$1\\" + FormatVersion.CURRENT));
    }
  }

  void write(Path file) throws IOException {
    Map<String, @Nullable Object> root = new LinkedHashMap<>();
    root.put("format", FormatVersion.CURRENT);
    root.put("name", name);
    root.put("id", id);
    root.put("database", databaseUrl);
    root.put("listen", Objects.toString(listen, null));
    root.put("admin_listen", adminListen.toString());
    root.put("socks_proxy", Objects.toString(socksProxy, null));
    root.put("bandwidth_mbit_s", bandwidthMbitS);
    root.put("cluster_directory", Objects.toString(clusterDirectory, null));
    if (!routeDelays.equals(RouteDelays.DEFAULT)) {
      root.put("failover_delay", routeDelays.failover().toMillis() / 1000.0 + "s");
      root.put("failback_delay", routeDelays.failback().toMillis() / 1000.0 + "s");
    }
    root.values().removeIf(Objects::isNull);
    PrivateFiles.writeYaml(file, root);
  }

  /** Omits the database URL, which may hold a password. */
  @Override
  public String toString() {
    return "settings of office " + name;
  }

  public static boolean isLoopback(HostAndPort address) {
    String host = address.getHost();
    return host.equals("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }
}
