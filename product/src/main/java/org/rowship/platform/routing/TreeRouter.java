package org.rowship.platform.routing;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.rowship.core.route.Route;
import org.rowship.core.shipping.Message;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Forwards each control message to the next office on its path. */
public final class TreeRouter implements Router {
  private static final Logger LOG = LoggerFactory.getLogger(TreeRouter.class);

  /** Ends a loop between offices that briefly disagree about a move or an uplink. */
  private static final int MAX_HOP_COUNT = 64;

  /** Sends a message to a neighbor, or drops it. */
  @FunctionalInterface
  public interface Forwarder {
    void forwardMessage(int peerId, Message.Routed message);
  }

  private final int officeId;
  private final Supplier<Route> route;
  private final Forwarder forwarder;
  private final Map<String, Handler> handlers = new ConcurrentHashMap<>();

  public TreeRouter(int officeId, Supplier<Route> route, Forwarder forwarder) {
    this.officeId = officeId;
    this.route = route;
    this.forwarder = forwarder;
  }

  @Override
  public void send(int receiverId, String topic, byte[] body) {
    checkArgument(
        body.length <= MAX_BODY_BYTES,
        "a %s message has %s bytes, expected at most %s",
        topic,
        body.length,
        MAX_BODY_BYTES);
    routeMessage(new Message.Routed(officeId, receiverId, 0, topic, body));
  }

  @Override
  public void subscribe(String topic, Handler handler) {
    handlers.put(topic, handler);
  }

  public void routeMessage(Message.Routed message) {
    if (message.receiverId() == officeId) {
      deliverMessage(message);
    } else if (message.hopCount() < MAX_HOP_COUNT) {
      forwarder.forwardMessage(
          route.get().getNextHopId(message.receiverId()),
          new Message.Routed(
              message.senderId(),
              message.receiverId(),
              message.hopCount() + 1,
              message.topic(),
              message.body()));
    }
  }

  private void deliverMessage(Message.Routed message) {
    Handler handler = handlers.get(message.topic());
    try {
      if (handler != null) {
        handler.onMessage(message.senderId(), message.body());
      }
    } catch (RuntimeException e) {
      LOG.warn(
          "dropped a {} message from office {}: {}",
          message.topic(),
          message.senderId(),
          e.toString());
    }
  }
}
