package org.rowship.platform.task;

/** A condition that needs an operator. The agent exits instead of reconnecting. */
public final class FatalAgentException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  public FatalAgentException(String message) {
    super(message);
  }
}
