package org.rowship.platform.admin;

/** The credential that a request to the {@link AdminServer} needs. */
public enum Access {
  /** None. */
  PUBLIC,
  /** The token in {@code metrics.token}, or the administrator's. */
  METRICS,
  /** A console login, or the administrator's token. */
  CONSOLE,
  /** The token in {@code admin.token}. */
  ADMIN
}
