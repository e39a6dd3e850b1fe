package org.rowship.platform.database;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/** Makes a program such as pg_dump connect to a database, with no secret in its arguments. */
public final class LibpqLogin {
  /** The parameters that libpq and the JDBC driver share. libpq refuses the driver's others. */
  private static final Set<String> SHARED_PARAMETERS =
      Set.of(
          "application_name",
          "channel_binding",
          "connect_timeout",
          "gssencmode",
          "keepalives",
          "krbsrvname",
          "require_auth",
          "sslcert",
          "sslkey",
          "sslmode",
          "sslnegotiation",
          "sslrootcert",
          "target_session_attrs");

  private LibpqLogin() {}

  /**
   * Adds the option {@code --dbname} and environment variables to {@code builder}.
   *
   * @param serverOptions follow the URL's parameter {@code options}
   * @param privateDirectory takes a file with the parameter {@code sslpassword}, which has no
   *     environment variable
   */
  public static void addLogin(
      ProcessBuilder builder, Database database, String serverOptions, Path privateDirectory)
      throws IOException {
    DatabaseUrl url = DatabaseUrl.parse(database.getUrl());
    Map<String, String> properties = url.properties();
    StringJoiner query = new StringJoiner("&");
    for (String parameter : url.rawParameters()) {
      if (parameter.equals("ssl=true") || SHARED_PARAMETERS.contains(parameter.split("=", 2)[0])) {
        query.add(parameter);
      }
    }
    query.add(
        "options=" + encodePercent(properties.getOrDefault("options", "") + " " + serverOptions));
    builder.command().add("--dbname=postgresql://" + url.address() + "?" + query);
    Map<String, String> environment = builder.environment();
    Map.of("user", "PGUSER", "password", "PGPASSWORD")
        .forEach(
            (name, variable) ->
                environment.compute(
                    variable, (key, inherited) -> properties.getOrDefault(name, inherited)));
    String keyPassword = properties.get("sslpassword");
    if (keyPassword != null) {
      Path file =
          Files.writeString(
              privateDirectory.resolve("service"), "[rowship]\nsslpassword=" + keyPassword + "\n");
      environment.putAll(Map.of("PGSERVICEFILE", file.toString(), "PGSERVICE", "rowship"));
    }
  }

  private static String encodePercent(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
