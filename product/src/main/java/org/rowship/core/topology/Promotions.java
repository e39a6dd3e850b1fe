package org.rowship.core.topology;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Promotion.State;
import org.rowship.core.version.VersionVector;

/**
 * All attempts to replace the head office that an office knows, in the order of their terms.
 * Neighbors merge theirs before they exchange changes, so an old disk regains them first.
 */
public record Promotions(List<Promotion> attempts) {
  public static final Promotions NONE = new Promotions(List.of());

  public Promotions {
    Map<Promotion, Promotion> current = new TreeMap<>(Promotion.ORDER);
    for (Promotion attempt : attempts) {
      current.merge(
          attempt,
          attempt,
          (known, next) -> next.state().compareTo(known.state()) > 0 ? next : known);
    }
    attempts = List.copyOf(current.values());
  }

  public static Promotions of(Promotion attempt) {
    return new Promotions(List.of(attempt));
  }

  public Promotions merge(Promotions other) {
    List<Promotion> all = new ArrayList<>(attempts);
    all.addAll(other.attempts);
    return new Promotions(all);
  }

  /**
   * Returns a new attempt of {@code office}. Its term is at least {@code nowMillis}, so that an old
   * disk repeats none.
   */
  public Promotion createAttempt(
      Office office, int oldHeadId, Set<Integer> retiredIds, long nowMillis) {
    long term = attempts.stream().map(known -> known.term() + 1).reduce(nowMillis, Math::max);
    return new Promotion(term, office, oldHeadId, retiredIds, State.FENCED, VersionVector.EMPTY, 0);
  }

  public List<Promotion> listCommitted() {
    return attempts.stream().filter(attempt -> attempt.state() == State.COMMITTED).toList();
  }

  /** Returns the promotion of the present head office, or null if that is the first one. */
  public @Nullable Promotion findLastCommitted() {
    return listCommitted().stream().reduce((first, second) -> second).orElse(null);
  }

  /** Returns the attempts that can still commit, as far as this office knows. */
  public List<Promotion> listPending() {
    return attempts.stream()
        .filter(attempt -> attempt.state() == State.FENCED)
        .filter(attempt -> attempts.stream().noneMatch(other -> endsAttempt(other, attempt)))
        .toList();
  }

  public @Nullable Promotion findPending(int officeId) {
    return listPending().stream()
        .filter(attempt -> attempt.office().id() == officeId)
        .findFirst()
        .orElse(null);
  }

  /** Returns a pending attempt that refuses the links of {@code officeId}, or null. */
  public @Nullable Promotion findFence(int officeId) {
    return listPending().stream()
        .filter(attempt -> attempt.retiredIds().contains(officeId))
        .findFirst()
        .orElse(null);
  }

  /** Returns another office's attempt because of which {@code own} must not commit, or null. */
  public @Nullable Promotion findRival(Promotion own) {
    List<Promotion> pending = listPending();
    return attempts.stream()
        .filter(other -> other.office().id() != own.office().id())
        .filter(
            other ->
                endsAttempt(other, own)
                    || (pending.contains(other) && Promotion.ORDER.compare(other, own) > 0))
        .findFirst()
        .orElse(null);
  }

  private static boolean endsAttempt(Promotion other, Promotion attempt) {
    return (other.state() == State.COMMITTED && other.oldHeadId() == attempt.oldHeadId())
        || (other.office().id() == attempt.office().id() && other.term() > attempt.term());
  }

  public Set<Integer> getFormerHeadIds() {
    return listCommitted().stream().map(Promotion::oldHeadId).collect(Collectors.toSet());
  }

  /** Returns the offices that committed promotions have retired. */
  public Set<Integer> getRetiredIds() {
    Set<Integer> retiredIds = new HashSet<>();
    for (Promotion promotion : listCommitted()) {
      retiredIds.addAll(promotion.retiredIds());
      retiredIds.remove(promotion.office().id());
    }
    return retiredIds;
  }

  /**
   * Returns {@code topology} after the committed promotions. The new head office becomes the parent
   * of the offices that they retire, and of those offices' children.
   */
  public Topology applyToTopology(Topology topology) {
    Promotion last = findLastCommitted();
    Office head = last == null ? null : topology.findOffice(last.office().id());
    // A retired row of the head office comes from a later promotion.
    if (last == null || (head != null && head.retired())) {
      return topology;
    }
    int headId = last.office().id();
    Set<Integer> retiredIds = getRetiredIds();
    List<Office> offices = new ArrayList<>(topology.offices());
    if (head == null) {
      offices.add(last.office());
    }
    offices.replaceAll(
        office -> {
          if (retiredIds.contains(office.id())) {
            return new Office(
                office.id(), office.name(), headId, office.address(), true, office.subscription());
          } else if (office.id() == headId) {
            return office.withParent(Office.NONE);
          }
          return office.parentId() == Office.NONE ? office.withParent(headId) : office;
        });
    return MembershipRules.repairTree(topology.withOffices(offices));
  }
}
