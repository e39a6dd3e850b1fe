package org.rowship.platform.admin;

import java.io.IOException;
import java.net.HttpURLConnection;

/** A failed request to the {@link AdminServer}, on either side. */
public final class AdminException extends IOException {
  private static final long serialVersionUID = 1;

  private final int statusCode;

  public AdminException(int statusCode, String message) {
    super(message);
    this.statusCode = statusCode;
  }

  public static AdminException createUnavailable(String message) {
    return new AdminException(HttpURLConnection.HTTP_UNAVAILABLE, message);
  }

  public int getStatusCode() {
    return statusCode;
  }

  /** Returns true if the agent is not running, is not responding or has no database session. */
  public boolean isUnavailable() {
    return statusCode == HttpURLConnection.HTTP_UNAVAILABLE;
  }
}
