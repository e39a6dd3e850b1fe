package org.rowship.platform.link;

/** An authenticated, ordered connection to a neighbor. All methods are thread-safe. */
public interface Link {
  /** The largest frame that either side sends or accepts. */
  int MAX_FRAME_BYTES = 16 << 20;

  /** Returns the office ID in the peer's certificate. */
  int getPeerId();

  /**
   * Returns whether the peer has at least {@code minVersion}, which is 4 or more. Unlike the format
   * in its hello, this is known before the first message.
   */
  boolean hasFormat(int minVersion);

  /** Queues {@code frame} without blocking. The caller bounds the bytes in flight. */
  void send(byte[] frame);

  /** Closes the link and tells the peer {@code reason}, if it is reachable. */
  void close(String reason);
}
