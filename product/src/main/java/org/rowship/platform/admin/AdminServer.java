package org.rowship.platform.admin;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.task.ThreadPools;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The agent's HTTP server, for commands, the console and monitoring. It outlives database sessions,
 * so that it can report a database that is down.
 */
public final class AdminServer implements AutoCloseable {
  static final String API_PREFIX = "/api/v1/";
  static final int MAX_REQUEST_BYTES = 8 << 20;

  /** {@code verify} sends a request and a lease renewal to each of up to 1,000 offices at once. */
  private static final int MAX_THREAD_COUNT = 2048 + 128;

  private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);

  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    // Seconds for a client to send its request.
    System.setProperty("sun.net.httpserver.maxReqTime", "30");
  }

  private final HttpServer server;
  private final Credentials credentials;
  private final ExecutorService executor = ThreadPools.createBounded("admin", MAX_THREAD_COUNT);
  private final Map<String, Route> routes = new ConcurrentHashMap<>();
  private volatile @Nullable String unavailableCause;

  private record Route(String method, Access access, Handler<byte[], AdminResponse> handler) {}

  /** May block. The message of an exception goes to the client. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    R handle(Q request) throws Exception;
  }

  /** Listens on {@code address} and writes the token files to {@code directory}. */
  public AdminServer(HostAndPort address, Path directory) throws IOException {
    try {
      server =
          HttpServer.create(
              new InetSocketAddress(address.getHost(), address.getPort()),
              /* backlog= */ MAX_THREAD_COUNT);
    } catch (BindException e) {
      throw new IOException(
          "cannot listen on admin_listen %s: %s; another agent is already running, or another program has the port"
              .formatted(address, e.getMessage()),
          e);
    }
    // After the bind, so that a second agent cannot replace the first one's token.
    credentials = new Credentials(directory);
    server.setExecutor(executor);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  /**
   * Serves {@code endpoint} to {@link AdminClient} until the result is closed. For the life of a
   * session, pass the result to its {@code TaskGroup.register}.
   */
  public <Q, R> AutoCloseable register(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
    return register(endpoint, Access.ADMIN, handler);
  }

  public <Q, R> AutoCloseable register(
      Endpoint<Q, R> endpoint, Access access, Handler<Q, R> handler) {
    Handler<byte[], AdminResponse> jsonHandler =
        body ->
            AdminResponse.ofJson(
                HTTP_OK, handler.handle(Json.decode(body, endpoint.requestType())));
    return addRoute(API_PREFIX + endpoint.name(), new Route("POST", access, jsonHandler));
  }

  /** Serves GET requests for {@code path} until the result is closed. */
  public AutoCloseable registerGet(String path, Access access, Callable<AdminResponse> handler) {
    return addRoute(path, new Route("GET", access, body -> handler.call()));
  }

  /** Sets why the session's endpoints are missing, or null while a session runs. */
  public void setUnavailableCause(@Nullable String cause) {
    unavailableCause = cause;
  }

  public Credentials getCredentials() {
    return credentials;
  }

  public HostAndPort getAddress() {
    InetSocketAddress address = server.getAddress();
    return HostAndPort.fromParts(address.getAddress().getHostAddress(), address.getPort());
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private AutoCloseable addRoute(String path, Route route) {
    routes.put(path, route);
    return () -> routes.remove(path, route);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      AdminResponse response = createResponse(exchange);
      RequestGuard.addSecurityHeaders(exchange.getResponseHeaders());
      exchange.getResponseHeaders().set("Content-Type", response.contentType());
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.statusCode(), -1);
      } else {
        exchange.sendResponseHeaders(response.statusCode(), response.body().length);
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  private AdminResponse createResponse(HttpExchange exchange) {
    try {
      RequestGuard.checkOrigin(exchange.getRequestHeaders());
      Route route = findRoute(exchange);
      RequestGuard.checkToken(exchange.getRequestHeaders(), credentials, route.access());
      byte[] body = exchange.getRequestBody().readNBytes(MAX_REQUEST_BYTES + 1);
      if (body.length > MAX_REQUEST_BYTES) {
        throw new AdminException(
            HTTP_ENTITY_TOO_LARGE, "the request exceeds " + MAX_REQUEST_BYTES + " bytes");
      }
      return route.handler().handle(body);
    } catch (AdminException e) {
      return AdminResponse.ofError(e.getStatusCode(), describeError(e));
    } catch (IllegalArgumentException e) {
      return AdminResponse.ofError(HTTP_BAD_REQUEST, describeError(e));
    } catch (Exception e) {
      LOG.debug("{} failed", exchange.getRequestURI(), e);
      return SqlStates.isServerUnavailable(e)
          ? AdminResponse.ofError(
              HTTP_UNAVAILABLE,
              "the agent has lost its database session during the request; repeat it once the agent has reconnected: "
                  + describeError(e))
          : AdminResponse.ofError(HTTP_INTERNAL_ERROR, describeError(e));
    }
  }

  private Route findRoute(HttpExchange exchange) throws AdminException {
    String path = exchange.getRequestURI().getPath();
    Route route = routes.get(path);
    if (route == null && path.startsWith(API_PREFIX)) {
      // Only a client that has a token learns the cause.
      RequestGuard.checkToken(exchange.getRequestHeaders(), credentials, Access.CONSOLE);
      throw AdminException.createUnavailable(
          Objects.requireNonNullElse(unavailableCause, "the agent does not serve " + path));
    } else if (route == null) {
      throw new AdminException(HTTP_NOT_FOUND, "the agent does not serve " + path);
    } else if (!route.method().equals(exchange.getRequestMethod())) {
      throw new AdminException(HTTP_BAD_METHOD, "expected method " + route.method());
    }
    return route;
  }

  private static String describeError(Exception error) {
    return Objects.requireNonNullElse(error.getMessage(), error.toString());
  }
}
