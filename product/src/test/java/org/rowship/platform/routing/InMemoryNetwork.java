package org.rowship.platform.routing;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Routers that deliver in the sender's thread, and drop the messages of unreachable offices. */
public final class InMemoryNetwork {
  private final Map<Address, Router.Handler> handlers = new ConcurrentHashMap<>();
  private final Set<Integer> unreachableIds = ConcurrentHashMap.newKeySet();
  private final Map<Integer, AtomicLong> bytesByOffice = new ConcurrentHashMap<>();

  private record Address(int officeId, String topic) {}

  public Router createRouter(int ownId) {
    return new Router() {
      @Override
      public void send(int officeId, String topic, byte[] body) {
        Handler handler = handlers.get(new Address(officeId, topic));
        if (handler != null && isReachable(ownId) && isReachable(officeId)) {
          getByteCounter(ownId).addAndGet(body.length);
          getByteCounter(officeId).addAndGet(body.length);
          handler.onMessage(ownId, body);
        }
      }

      @Override
      public void subscribe(String topic, Handler handler) {
        handlers.put(new Address(ownId, topic), handler);
      }
    };
  }

  public void setReachable(int officeId, boolean reachable) {
    if (reachable) {
      unreachableIds.remove(officeId);
    } else {
      unreachableIds.add(officeId);
    }
  }

  public boolean isReachable(int officeId) {
    return !unreachableIds.contains(officeId);
  }

  /** Returns the bytes that {@code officeId} has sent and received. */
  public AtomicLong getByteCounter(int officeId) {
    return bytesByOffice.computeIfAbsent(officeId, id -> new AtomicLong());
  }
}
