package org.rowship.replication.ship;

import java.time.Duration;
import java.util.function.Supplier;
import org.rowship.core.shipping.Message;
import org.rowship.core.subset.Subscription;
import org.rowship.core.subset.TableScopes;
import org.rowship.core.topology.Topology;

/** What all links of one office need to know about partial offices. */
public final class SubsetContext {
  private static final Duration GATE_TIMEOUT = Duration.ofMillis(20);

  final Subscription subscription;
  final Supplier<Topology> topology;
  final Supplier<? extends TableScopes> scopes;
  final ScopeIndexCache indexes;
  final BacklogGate backlogGate = new BacklogGate(GATE_TIMEOUT);
  final int chunkBytes;

  public final Surplus surplus = new Surplus();

  /**
   * Creates the context of one session.
   *
   * @param subscription the one with which this office's database was installed
   * @param chunkBytes the size of a filtered payload's chunks
   */
  public SubsetContext(
      Subscription subscription,
      Supplier<Topology> topology,
      Supplier<? extends TableScopes> scopes,
      int chunkBytes) {
    this.subscription = subscription;
    this.topology = topology;
    this.scopes = scopes;
    this.chunkBytes = chunkBytes;
    indexes = new ScopeIndexCache(scopes);
  }

  /**
   * Throws {@link LinkException} unless the peer has the membership's subscription, and can
   * replicate with this office.
   */
  void checkPeer(int peerId, Message.Hello hello, boolean hasRows) {
    Subscription stated = hello.subscription();
    Topology members = topology.get();
    if (!stated.equals(members.getSubscription(peerId))) {
      throw new LinkException(
          "the database of %s has the subscription %s, but the network has %s for it; rebuild that office from an invitation"
              .formatted(members.getName(peerId), stated, members.getSubscription(peerId)));
    } else if (stated.isPartial() && subscription.isPartial()) {
      throw new LinkException(
          "both this office and %s have a subscription; move the child below an office without one"
              .formatted(members.getName(peerId)));
    } else if (stated.isPartial() && hello.hasRows() && !hasRows) {
      // The history checks would keep a full neighbor waiting for changes that this peer cannot
      // deliver yet.
      throw new LinkException(
          "%s has a subscription, and is admitted once its parent has its first copy from an office without one"
              .formatted(members.getName(peerId)));
    }
  }
}
