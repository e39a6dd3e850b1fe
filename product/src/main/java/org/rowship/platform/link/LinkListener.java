package org.rowship.platform.link;

/** Receives one link's events, in order, on a thread that must not block. */
public interface LinkListener {
  /** Handles one frame. An exception closes the link, with its message as the reason. */
  void onFrame(byte[] frame);

  /** Is called exactly once, last. */
  void onClose(String reason);
}
