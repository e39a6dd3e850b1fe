package org.rowship.platform.admin;

import com.google.common.base.Strings;
import com.sun.net.httpserver.Headers;
import java.net.HttpURLConnection;
import java.util.regex.Pattern;

/**
 * Refuses requests that a foreign web page could cause. Credentials are never cookies, which a
 * browser would attach unasked and share between all ports of a host.
 */
final class RequestGuard {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);
  private static final String BEARER_PREFIX = "Bearer ";

  private RequestGuard() {}

  /** A DNS name could be rebound to this address. Any port is accepted, for SSH tunnels. */
  static void checkOrigin(Headers headers) throws AdminException {
    String host = Strings.nullToEmpty(headers.getFirst("Host"));
    if (!LOOPBACK_HOST.matcher(host).matches()) {
      throw new AdminException(
          HttpURLConnection.HTTP_FORBIDDEN, "the Host header must name a loopback address");
    }
    String origin = headers.getFirst("Origin");
    if (origin != null && !origin.equals("http://" + host)) {
      throw new AdminException(
          HttpURLConnection.HTTP_FORBIDDEN, "the Origin header does not match the Host header");
    }
  }

  static void checkToken(Headers headers, Credentials credentials, Access access)
      throws AdminException {
    String value = Strings.nullToEmpty(headers.getFirst("Authorization"));
    String token = value.startsWith(BEARER_PREFIX) ? value.substring(BEARER_PREFIX.length()) : "";
    if (!credentials.isAuthorized(token, access)) {
      throw new AdminException(
          HttpURLConnection.HTTP_UNAUTHORIZED, "the bearer token is missing or not valid here");
    }
  }

  static void addSecurityHeaders(Headers headers) {
    headers.set(
        "Content-Security-Policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cross-Origin-Resource-Policy", "same-origin");
    headers.set("Referrer-Policy", "same-origin");
    headers.set("Cache-Control", "no-store");
  }
}
