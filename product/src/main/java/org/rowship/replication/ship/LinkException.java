package org.rowship.replication.ship;

/** Closes one link, with the message as the reason that the peer is told. */
public final class LinkException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public LinkException(String reason) {
    super(reason);
  }
}
