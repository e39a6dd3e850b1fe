package org.rowship.replication.exchange;

import java.sql.SQLException;

/** The snapshot must be merged in place. The message is the reason that {@code status} shows. */
public final class ExchangeRefusedException extends SQLException {
  private static final long serialVersionUID = 1L;

  public ExchangeRefusedException(String reason) {
    super(reason);
  }
}
