package org.rowship.platform.routing;

/**
 * Delivers control messages to any office along the route, ahead of row data. Delivery is at most
 * once: a message is dropped if a link on its path is down or congested.
 */
public interface Router {
  int MAX_BODY_BYTES = 4 << 20;

  /** Queues a message without blocking. {@code officeId} may be this office. */
  void send(int officeId, String topic, byte[] body);

  /** Sets the only handler of {@code topic}. */
  void subscribe(String topic, Handler handler);

  /** Runs on a network thread, so it must not block. */
  @FunctionalInterface
  interface Handler {
    void onMessage(int senderId, byte[] body);
  }
}
