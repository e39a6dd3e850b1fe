package org.rowship.app.console;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.rowship.platform.admin.Access;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminResponse;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.admin.Credentials;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.routing.Endpoint;

/** The console's files and its login, which do not need the database. */
public final class ConsoleSite {
  private static final Endpoint<Json.Empty, Secret> CREATE_CODE =
      new Endpoint<>("console/create-code", Json.Empty.class, Secret.class);
  private static final Endpoint<Secret, Secret> LOGIN =
      new Endpoint<>("console/login", Secret.class, Secret.class);
  private static final Endpoint<Secret, Json.Empty> LOGOUT =
      new Endpoint<>("console/logout", Secret.class, Json.Empty.class);
  private static final List<String> FILES =
      List.of(
          "icon.svg",
          "base.css",
          "views.css",
          "api.js",
          "catch-up.js",
          "conflict-detail.js",
          "conflicts.js",
          "dialog.js",
          "dom.js",
          "format.js",
          "freshness.js",
          "history.js",
          "main.js",
          "office-detail.js",
          "office.js",
          "overview.js",
          "plot.js",
          "resolution.js",
          "tokens.js",
          "tree.js");
  private static final Map<String, String> TYPES_BY_EXTENSION =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** A login code or a console token. */
  record Secret(String secret) {
    Secret {
      Objects.requireNonNull(secret, "secret is missing");
    }
  }

  private ConsoleSite() {}

  public static void register(AdminServer admin) {
    admin.registerGet("/", Access.PUBLIC, () -> readFile("index.html"));
    for (String name : FILES) {
      admin.registerGet("/" + name, Access.PUBLIC, () -> readFile(name));
    }
    Credentials credentials = admin.getCredentials();
    admin.register(CREATE_CODE, request -> new Secret(credentials.createLoginCode()));
    admin.register(
        LOGIN, Access.PUBLIC, code -> new Secret(credentials.redeemLoginCode(code.secret())));
    admin.register(
        LOGOUT,
        Access.CONSOLE,
        token -> {
          credentials.revokeConsoleToken(token.secret());
          return new Json.Empty();
        });
  }

  /**
   * Returns a URL that logs one browser in. The code is in the fragment, which no request carries.
   */
  public static String createLoginUrl(OfficeDirectory office) throws IOException {
    AdminClient client = new AdminClient(office);
    return client.getBaseUrl() + "/#login=" + client.call(CREATE_CODE, new Json.Empty()).secret();
  }

  private static AdminResponse readFile(String name) throws IOException {
    return new AdminResponse(
        HttpURLConnection.HTTP_OK,
        TYPES_BY_EXTENSION.get(Files.getFileExtension(name)) + "; charset=utf-8",
        Resources.toByteArray(Resources.getResource(ConsoleSite.class, "/console/" + name)));
  }
}
