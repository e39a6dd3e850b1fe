package org.rowship.replication.constraint;

import org.rowship.platform.database.RetryException;

/** A row collides with another, possibly only because its channel has overtaken others. */
public final class DependencyWaitException extends RetryException {
  private static final long serialVersionUID = 1L;

  public DependencyWaitException(String reason) {
    super(reason);
  }
}
