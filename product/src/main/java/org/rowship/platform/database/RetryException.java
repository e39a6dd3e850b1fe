package org.rowship.platform.database;

import java.sql.SQLException;

/** The apply transaction lost a race, and will succeed when it runs again. */
public class RetryException extends SQLException {

  private static final long serialVersionUID = 1L;

  public RetryException(String reason) {
    super(reason, SqlStates.SERIALIZATION_FAILURE);
  }
}
