package org.rowship.core.topology;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.TreeConfirmation.State;
import org.rowship.core.version.VersionVector;

/**
 * What one office knows of the members, and its decisions on who may connect. It is thread-safe,
 * and no method blocks.
 */
public final class MembershipState implements Supplier<Topology> {
  /** A refused child dials again much sooner. */
  private static final Duration UNKNOWN_DIALER_TIMEOUT = Duration.ofMinutes(1);

  private final int officeId;
  private final TreeView tree;
  private final TreeConfirmation confirmation;
  private final Map<Integer, OfficeKey> keysById = new TreeMap<>();
  private final Map<Integer, Duration> unknownDialerDeadlines = new HashMap<>();
  private Duration elapsed = Duration.ZERO;

  /** Whether a member has refused this office as retired, and none has admitted it since. */
  private boolean isRefusedAsRetired;

  /** The part of the state that outlasts the agent, and a restore of the database alone. */
  public record Saved(List<OfficeRow> rows, List<OfficeKey> keys, State confirmation) {
    public static final Saved EMPTY = new Saved(List.of(), List.of(), State.CONFIRMED);

    /** A database without rows knows of no retirement, and a rebuilt directory may lack some. */
    public Saved forDatabase(boolean hasRows) {
      return hasRows || confirmation != State.CONFIRMED
          ? this
          : new Saved(rows, keys, State.OUTDATED);
    }
  }

  public MembershipState(int officeId, Topology configured, Saved saved) {
    this.officeId = officeId;
    tree = new TreeView(officeId, configured, saved.rows());
    confirmation = new TreeConfirmation(saved.confirmation());
    recordKeys(saved.keys());
  }

  @Override
  public Topology get() {
    return tree.getTopology();
  }

  public Promotions getPromotions() {
    return tree.getPromotions();
  }

  /** Merges {@code promotions} into the known ones. */
  public synchronized void recordPromotions(Promotions promotions) {
    tree.recordPromotions(promotions);
  }

  public synchronized Saved getSaved() {
    return new Saved(tree.getSavedRows(), List.copyOf(keysById.values()), confirmation.getState());
  }

  /**
   * Takes the current rows of {@code rowship.office}, in the order of their IDs.
   *
   * @param applied read before {@code rows}
   * @param peerChanges returns what a neighbor is known to have
   */
  public synchronized void setStoredRows(
      List<OfficeRow> rows, VersionVector applied, IntFunction<VersionVector> peerChanges) {
    tree.setStoredRows(rows, applied, peerChanges);
  }

  /** Replaces the configured fallbacks, or those of the last call. */
  public synchronized void setFallbacks(Fallbacks fallbacks) {
    tree.setFallbacks(fallbacks);
  }

  /**
   * Stops admitting each child that has lost its row too, so that it returns to the parent in the
   * table. The next {@link #setStoredRows} completes it.
   *
   * @param caughtUpChanges returns all that a child and its subtree have, once that is known
   */
  public synchronized void expireLostRows(
      IntFunction<@Nullable VersionVector> caughtUpChanges, VersionVector applied) {
    tree.expireLostRows(caughtUpChanges, applied);
  }

  /** Sets the time for which this office has accepted connections. */
  public synchronized void setElapsedTime(Duration newElapsed) {
    elapsed = newElapsed;
    updateConfirmation();
  }

  /** Only the ID, name and address of {@code parent} count. */
  public synchronized void setFoundParent(Office parent) {
    tree.setFoundParent(parent);
  }

  /** Returns the offices as the files name them, whose addresses can be newer than the tree's. */
  public synchronized List<Office> listFileOffices() {
    return tree.listFileOffices();
  }

  /** Records an authenticated peer, before the first {@link #decideAdmission} of its connection. */
  public synchronized void recordPeer(OfficeKey peer, boolean isDialed) {
    recordKeys(List.of(peer));
    if (!isDialed && findNewerKey(peer) == null) {
      tree.recordDialer(peer.officeId());
      if (get().findOffice(peer.officeId()) == null) {
        unknownDialerDeadlines.put(peer.officeId(), elapsed.plus(UNKNOWN_DIALER_TIMEOUT));
      }
    }
  }

  /**
   * Returns what the connection of {@code peer} may be now. An open link is checked again and
   * again.
   *
   * @param isDialed whether this office has dialed the peer, as its parent
   */
  public synchronized Admission decideAdmission(OfficeKey peer, boolean isDialed) {
    int peerId = peer.officeId();
    OfficeKey newerKey = findNewerKey(peer);
    if (newerKey != null) {
      return new Admission.Refused(CloseReason.ofReplacedKey(get().getName(peerId), newerKey));
    }
    Promotion fence = getPromotions().findFence(peerId);
    if (fence != null) {
      return new Admission.Refused(
          CloseReason.ofText(
              "the promotion of %s has fenced %s"
                  .formatted(fence.office().name(), get().getName(peerId))));
    }
    // Only the parent decides on late edits, because a retired office learns of no later choice.
    Admission admission =
        isDialed
            ? Admission.decideByTree(get(), officeId, peerId, /* acceptsLateEdits= */ true)
            : Admission.decideByTree(get(), peerId, officeId, tree.acceptsLateEdits(peerId));
    if (isRefusedAsRetired && !isDialed && admission instanceof Admission.LateEdits) {
      // The peer would take its edits for delivered, and stop looking for the network.
      return new Admission.Refused(
          CloseReason.ofText(
              get().getName(officeId) + " is retired too, and cannot pass on late edits"));
    }
    String lostRefusal =
        findLostRefusal(peerId, !isDialed && admission instanceof Admission.LateEdits);
    if (lostRefusal != null) {
      return new Admission.Refused(CloseReason.ofText(lostRefusal));
    }
    String doubt = isDialed ? null : describeUnconfirmedTree();
    return doubt == null || admission instanceof Admission.Refused
        ? admission
        : new Admission.Unconfirmed(CloseReason.ofText(doubt));
  }

  /** Returns what this office tells each neighbor, on connecting and after each change. */
  public synchronized Revocations getRevocations() {
    return new Revocations(
        List.copyOf(keysById.values()),
        tree.getSavedRows().stream().filter(row -> row.office().retired()).toList(),
        getPromotions());
  }

  /**
   * Takes what {@code peer} has told, unless it is no longer a member. Retirements count only until
   * the tree is confirmed; from then on, they arrive as changes.
   */
  public synchronized void recordRevocations(OfficeKey peer, Revocations revocations) {
    if (!isActiveMember(peer)) {
      return;
    }
    isRefusedAsRetired = false;
    recordKeys(revocations.keys());
    recordPromotions(revocations.promotions());
    if (confirmation.getState() != State.CONFIRMED) {
      tree.importRows(revocations.retirements());
      confirmation.recordNeighbor(peer.officeId());
      updateConfirmation();
    }
  }

  /**
   * Takes the key, the promotions and the retirement that {@code peer} has named as it closed a
   * connection.
   */
  public synchronized void recordRefusal(OfficeKey peer, CloseReason reason) {
    isRefusedAsRetired |=
        isActiveMember(peer) && reason.statesRetirementOf(get().getName(officeId));
    OfficeKey key = reason.key();
    if (key != null && isActiveMember(peer)) {
      recordKeys(List.of(key));
    }
    Promotions promotions = reason.promotions();
    if (promotions != null && isActiveMember(peer)) {
      recordPromotions(promotions);
    }
  }

  /** Returns the key that has replaced {@code key}, or null. */
  public synchronized @Nullable OfficeKey findNewerKey(OfficeKey key) {
    OfficeKey newest = keysById.get(key.officeId());
    return newest != null && key.isReplacedBy(newest) ? newest : null;
  }

  /** Ends the wait for neighbors, by an operator's decision. */
  public synchronized void confirmTree() {
    confirmation.confirmTree();
  }

  /** Returns why this office admits no child, or null if it does. */
  public synchronized @Nullable String describeUnconfirmedTree() {
    String name = get().getName(officeId);
    return switch (confirmation.getState()) {
      case CONFIRMED -> null;
      case OUTDATED ->
          "%s is restored or new, and waits up to %d s for its neighbors to name the retired offices"
              .formatted(name, TreeConfirmation.TIMEOUT.toSeconds());
      case MISSING ->
          "%s is restored without its tree.json, and waits for its neighbors to name the retired offices; to do without them, repeat each 'rowship office retire' and 'rowship office invite' since the backup, and run 'rowship office recover' at %1$s"
              .formatted(name);
    };
  }

  /**
   * Returns the offices that dial with a valid certificate, but whose rows this office lacks and
   * has no neighbor to get from.
   */
  public synchronized Set<Integer> getUnknownDialerIds() {
    unknownDialerDeadlines
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().compareTo(elapsed) < 0
                    || get().findOffice(entry.getKey()) != null);
    return get().getNeighborIds(officeId).isEmpty()
        ? Set.copyOf(unknownDialerDeadlines.keySet())
        : Set.of();
  }

  private void recordKeys(Collection<OfficeKey> keys) {
    for (OfficeKey key : keys) {
      keysById.merge(
          key.officeId(),
          key,
          (known, next) -> next.generation() > known.generation() ? next : known);
    }
  }

  private boolean isActiveMember(OfficeKey peer) {
    Office office = get().findOffice(peer.officeId());
    return office != null
        && !office.retired()
        && !hasLostRetirement(peer.officeId())
        && findNewerKey(peer) == null;
  }

  private boolean hasLostRetirement(int peerId) {
    OfficeRow row = tree.findLostRow(peerId);
    return row != null && row.office().retired();
  }

  /** Returns the reason to refuse {@code peerId} that only its lost row has, or else null. */
  private @Nullable String findLostRefusal(int peerId, boolean offersLateEdits) {
    Office peer = get().findOffice(peerId);
    OfficeRow row = tree.findLostRow(peerId);
    if (peer == null || row == null) {
      return null;
    } else if (row.office().retired() && !peer.retired()) {
      return "%s was retired, but the database of %s has lost that change; if no office has it, retire it again, or delete tree.json there and restart that agent"
          .formatted(peer.name(), get().getName(officeId));
    } else if (row.refusesLateEdits() && offersLateEdits) {
      return "late edits of %s were refused, but the database of %s has lost that change; to accept them, delete tree.json there and restart that agent"
          .formatted(peer.name(), get().getName(officeId));
    }
    return null;
  }

  private void updateConfirmation() {
    if (confirmation.getState() != State.CONFIRMED) {
      confirmation.updateState(
          get().getParentId(officeId),
          get().getNeighborIds(officeId).stream().filter(id -> !hasLostRetirement(id)).toList(),
          elapsed);
    }
  }
}
