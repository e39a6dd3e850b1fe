package org.rowship.platform.admin;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.routing.Endpoint;

/** Calls an {@link Endpoint} of the agent on this host. It is thread-safe. */
public final class AdminClient {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private final HostAndPort address;
  private final Path directory;

  public AdminClient(OfficeDirectory office) {
    this(office.getSettings().adminListen(), office.getPath());
  }

  public AdminClient(HostAndPort address, Path directory) {
    this.address = address;
    this.directory = directory;
  }

  public String getBaseUrl() {
    return "http://" + address;
  }

  public <Q, R> R call(Endpoint<Q, R> endpoint, Q request) throws IOException {
    return call(endpoint, request, DEFAULT_TIMEOUT);
  }

  /** Throws {@link AdminException} with the agent's message, or with why it cannot be reached. */
  public <Q, R> R call(Endpoint<Q, R> endpoint, Q request, Duration timeout) throws IOException {
    String token = readToken();
    AdminResponse response;
    try {
      response = sendPost(endpoint.name(), token, Json.encode(request), timeout);
    } catch (IOException e) {
      throw createUnreachableError(e.getMessage());
    }
    if (response.statusCode() == HttpURLConnection.HTTP_OK) {
      return Json.decode(response.body(), endpoint.responseType());
    } else if (response.statusCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
      throw createUnreachableError("the listener refused " + Credentials.ADMIN_TOKEN_FILE);
    }
    throw new AdminException(
        response.statusCode(), Json.decode(response.body(), AdminResponse.ErrorBody.class).error());
  }

  private String readToken() throws IOException {
    try {
      return Files.readString(directory.resolve(Credentials.ADMIN_TOKEN_FILE)).strip();
    } catch (NoSuchFileException e) {
      throw createUnreachableError("it has never run");
    }
  }

  private AdminResponse sendPost(String name, String token, byte[] body, Duration timeout)
      throws IOException {
    URI uri = URI.create(getBaseUrl() + AdminServer.API_PREFIX + name);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    int timeoutMillis = Math.max(1, Ints.saturatedCast(timeout.toMillis()));
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty("Content-Type", "application/json");
    // In streaming mode, HttpURLConnection does not send a failed POST a second time.
    connection.setFixedLengthStreamingMode(body.length);
    connection.setDoOutput(true);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(body);
    }
    int statusCode = connection.getResponseCode();
    try (InputStream input =
        statusCode == HttpURLConnection.HTTP_OK
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      return new AdminResponse(
          statusCode, "application/json", input == null ? new byte[0] : input.readAllBytes());
    }
  }

  private AdminException createUnreachableError(@Nullable String cause) {
    return AdminException.createUnavailable(
        "the agent of %s does not respond on %s (%s); is 'rowship run' running?"
            .formatted(directory, address, cause));
  }
}
