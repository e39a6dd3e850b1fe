package org.rowship.platform.admin;

import org.rowship.platform.config.Json;

/** An HTTP response. */
public record AdminResponse(int statusCode, String contentType, byte[] body) {
  /** The body of each failed response. */
  record ErrorBody(String error) {}

  public static AdminResponse ofJson(int statusCode, Object value) {
    return new AdminResponse(statusCode, "application/json", Json.encode(value));
  }

  static AdminResponse ofError(int statusCode, String message) {
    return ofJson(statusCode, new ErrorBody(message));
  }
}
