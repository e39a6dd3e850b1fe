package org.rowship.platform.database;

import java.sql.SQLException;

/** The apply transaction lost a race, and will succeed when it runs again. */
public final class RetryException extends SQLException {
  static final String SERIALIZATION_FAILURE = "40001";

  private static final long serialVersionUID = 1L;

  public RetryException(String reason) {
    super(reason, SERIALIZATION_FAILURE);
  }
}
