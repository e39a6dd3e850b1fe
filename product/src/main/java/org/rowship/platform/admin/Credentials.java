package org.rowship.platform.admin;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import org.rowship.platform.config.PrivateFiles;
import org.rowship.platform.config.Secrets;

/** The bearer tokens of one agent process. */
public final class Credentials {
  public static final Duration LOGIN_CODE_LIFETIME = Duration.ofMinutes(30);
  static final String ADMIN_TOKEN_FILE = "admin.token";
  private static final String METRICS_TOKEN_FILE = "metrics.token";
  private static final Duration CONSOLE_IDLE_TIMEOUT = Duration.ofHours(12);
  private static final int MAX_CACHED_TOKENS = 1000;

  private final String adminToken = Secrets.generateSecret();
  private final String metricsToken;
  private final Cache<String, Boolean> loginCodes =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_TOKENS)
          .expireAfterWrite(LOGIN_CODE_LIFETIME)
          .build();
  private final Cache<String, Boolean> consoleTokens =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_TOKENS)
          .expireAfterAccess(CONSOLE_IDLE_TIMEOUT)
          .build();

  /**
   * Replaces the administrator's token, so that one which a client sent to the port while the agent
   * was down is of no use. The metrics token is kept.
   */
  Credentials(Path directory) throws IOException {
    PrivateFiles.writeText(directory.resolve(ADMIN_TOKEN_FILE), adminToken + "\n");
    Path metricsFile = directory.resolve(METRICS_TOKEN_FILE);
    if (!Files.exists(metricsFile) || Files.readString(metricsFile).isBlank()) {
      PrivateFiles.writeText(metricsFile, Secrets.generateSecret() + "\n");
    }
    metricsToken = Files.readString(metricsFile).strip();
  }

  /** Returns a code that {@link #redeemLoginCode} accepts once. */
  public String createLoginCode() {
    String code = Secrets.generateSecret();
    loginCodes.put(code, true);
    return code;
  }

  /** Returns a token with {@link Access#CONSOLE}. */
  public String redeemLoginCode(String code) throws AdminException {
    if (loginCodes.asMap().remove(code) == null) {
      throw new AdminException(
          HttpURLConnection.HTTP_UNAUTHORIZED,
          "the login code is unknown, used or expired; run 'rowship console' for a new one");
    }
    String token = Secrets.generateSecret();
    consoleTokens.put(token, true);
    return token;
  }

  public void revokeConsoleToken(String token) {
    consoleTokens.invalidate(token);
  }

  boolean isAuthorized(String token, Access access) {
    return isEqual(token, adminToken)
        || switch (access) {
          case PUBLIC -> true;
          case METRICS -> isEqual(token, metricsToken);
          case CONSOLE -> consoleTokens.getIfPresent(token) != null;
          case ADMIN -> false;
        };
  }

  private static boolean isEqual(String actual, String expected) {
    return MessageDigest.isEqual(
        actual.getBytes(StandardCharsets.UTF_8), expected.getBytes(StandardCharsets.UTF_8));
  }
}
