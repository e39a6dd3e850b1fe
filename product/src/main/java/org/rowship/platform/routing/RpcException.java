package org.rowship.platform.routing;

import java.io.IOException;

/** A call that the other office failed or did not answer in time. */
public final class RpcException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean timeout;

  RpcException(String message, boolean timeout) {
    super(message);
    this.timeout = timeout;
  }

  /** Returns true if no response arrived. The handler may or may not have run. */
  public boolean isTimeout() {
    return timeout;
  }
}
