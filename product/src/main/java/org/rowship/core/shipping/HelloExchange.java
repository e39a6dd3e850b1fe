package org.rowship.core.shipping;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.shipping.Message.ChangedOrigins;
import org.rowship.core.shipping.Message.Hello;
import org.rowship.core.shipping.Message.ShortHello;
import org.rowship.core.version.VersionVector;

/**
 * Gives two neighbors each other's {@link Hello} without sending the version vector that they
 * share. Each names the origins in which it differs from its mark for the other. Each then states
 * the origins that either has named, and a digest of the rest. If the digests differ, as after a
 * restore, both send the whole hello. So a wrong mark costs bytes, and never changes the result.
 */
public final class HelloExchange {
  /** Omitting fewer origins saves about 4 kB, which is not worth another message's delay. */
  public static final int MIN_OMITTED_ORIGIN_COUNT = 256;

  private final Hello own;
  private final Consumer<Message> sender;
  private final VersionVector changed;
  private @Nullable VersionVector omitted;
  private boolean isWholeHelloSent;

  /** Sends the first message. {@code marked} is what the peer had when it was last connected. */
  public HelloExchange(
      Hello own, VersionVector marked, int minOmittedOriginCount, Consumer<Message> sender) {
    this.own = own;
    this.sender = sender;
    changed = own.logged().subtract(marked).union(marked.subtract(own.logged()));
    if (own.logged().getOriginCount() - 2 * changed.getOriginCount() < minOmittedOriginCount) {
      sendWholeHello();
    } else {
      sender.accept(new ChangedOrigins(List.copyOf(changed.asMap().keySet())));
    }
  }

  /** Returns the peer's whole hello, or null if that needs another message. */
  public @Nullable Hello receiveMessage(Message message) {
    if (message instanceof Hello hello) {
      sendWholeHello();
      return hello;
    } else if (message instanceof ChangedOrigins named && omitted == null) {
      sendShortHello(named.origins());
      return null;
    } else if (message instanceof ShortHello shortHello && omitted != null && !isWholeHelloSent) {
      if (shortHello.omitted().equals(omitted.getDigest())) {
        return shortHello.hello().withLogged(shortHello.hello().logged().union(omitted));
      }
      sendWholeHello();
      return null;
    }
    throw new MalformedDataException("expected exactly one hello, as the first message");
  }

  private void sendShortHello(List<Long> peerOrigins) {
    List<Long> origins = new ArrayList<>(peerOrigins);
    origins.addAll(changed.asMap().keySet());
    VersionVector.Builder builder = new VersionVector.Builder();
    origins.forEach(origin -> builder.add(origin, own.logged().getCounters(origin)));
    VersionVector stated = builder.build();
    omitted = own.logged().subtract(stated);
    if (!isWholeHelloSent) {
      sender.accept(new ShortHello(own.withLogged(stated), omitted.getDigest()));
    }
  }

  private void sendWholeHello() {
    if (!isWholeHelloSent) {
      isWholeHelloSent = true;
      sender.accept(own);
    }
  }
}
