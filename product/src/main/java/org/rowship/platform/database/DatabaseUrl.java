package org.rowship.platform.database;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.slf4j.LoggerFactory;

/**
 * A libpq URL, translated for the JDBC driver.
 *
 * @param address the hosts, the ports and the database
 * @param rawParameters the query's parameters as written, except the login
 * @param properties the driver's properties, including the login
 */
record DatabaseUrl(String address, List<String> rawParameters, Map<String, String> properties) {

  private static final ImmutableMap<String, String> SERVER_TYPES =
      ImmutableMap.of(
          "read-write",
          "primary",
          "read-only",
          "secondary",
          "standby",
          "secondary",
          "prefer-standby",
          "preferSecondary");

  static DatabaseUrl parse(String url) {
    URI uri = parseUrl(url);
    Map<String, String> properties = new HashMap<>();
    String authority = uri.getRawAuthority();
    int hostIndex = authority.lastIndexOf('@') + 1;
    if (hostIndex > 0) {
      List<String> login =
          Splitter.on(':').limit(2).splitToList(authority.substring(0, hostIndex - 1));
      properties.put("user", decodePercent(login.get(0)));
      if (login.size() == 2) {
        properties.put("password", decodePercent(login.get(1)));
      }
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    List<String> rawParameters = new ArrayList<>();
    for (String parameter :
        Splitter.on('&').omitEmptyStrings().split(Objects.toString(uri.getRawQuery(), ""))) {
      List<String> pair = Splitter.on('=').limit(2).splitToList(parameter);
      parameters.put(
          decodePercent(pair.get(0)), pair.size() == 2 ? decodePercent(pair.get(1)) : "");
      if (!List.of("user", "password").contains(pair.get(0))) {
        rawParameters.add(parameter);
      }
    }
    String databaseName = parameters.remove("dbname");
    String path =
        databaseName == null
            ? uri.getRawPath()
            : "/" + URLEncoder.encode(databaseName, StandardCharsets.UTF_8);
    String hosts =
        overrideHost(
            authority.substring(hostIndex), parameters.remove("host"), parameters.remove("port"));
    parameters.forEach((name, value) -> properties.putAll(translateParameter(name, value)));
    return new DatabaseUrl(hosts + (path.isEmpty() ? "/" : path), rawParameters, properties);
  }

  private static String overrideHost(String hosts, @Nullable String host, @Nullable String port) {
    if (decodePercent(hosts).startsWith("/") || (host != null && host.startsWith("/"))) {
      throw new IllegalArgumentException(
          "the database URL's host is a Unix socket directory; expected a TCP host such as localhost");
    } else if (host == null && port == null) {
      return hosts;
    }
    HostAndPort written = HostAndPort.fromString(hosts).withDefaultPort(5432);
    Integer portNumber = port == null ? Integer.valueOf(written.getPort()) : Ints.tryParse(port);
    if (portNumber == null) {
      throw new IllegalArgumentException(
          "the database URL has port=" + port + "; expected a number");
    }
    return HostAndPort.fromParts(host == null ? written.getHost() : host, portNumber).toString();
  }

  /** The driver ignores an unknown property, so only its own are passed on. */
  private static Map<String, String> translateParameter(String name, String value) {
    return switch (name) {
      case "application_name" -> Map.of("ApplicationName", value);
      case "channel_binding" -> Map.of("channelBinding", value);
      case "connect_timeout" -> Map.of("connectTimeout", value, "loginTimeout", value);
      case "gssencmode" -> Map.of("gssEncMode", value);
      case "keepalives" -> Map.of("tcpKeepAlive", String.valueOf(!value.equals("0")));
      case "krbsrvname" -> Map.of("kerberosServerName", value);
      case "require_auth" -> Map.of(PGProperty.REQUIRE_AUTH.getName(), value);
      case "sslnegotiation" -> Map.of("sslNegotiation", value);
      case "target_session_attrs" ->
          Map.of("targetServerType", SERVER_TYPES.getOrDefault(value, value));
      default -> {
        if (PGProperty.forName(name) != null) {
          yield Map.of(name, value);
        }
        LoggerFactory.getLogger(DatabaseUrl.class)
            .warn("the database URL's parameter {} is not supported and has no effect", name);
        yield Map.of();
      }
    };
  }

  /** The error omits the URL, which may hold a password. */
  private static URI parseUrl(String url) {
    String expected =
        "the database URL must look like postgresql://user:password@host:port/database";
    try {
      URI uri = new URI(url);
      if (!List.of("postgresql", "postgres").contains(String.valueOf(uri.getScheme()))
          || uri.getRawAuthority() == null) {
        throw new IllegalArgumentException(expected);
      }
      return uri;
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          expected + ": " + e.getReason() + " at index " + e.getIndex());
    }
  }

  private static String decodePercent(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
  }
}
