package org.rowship.core.topology;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parent of an office that has missed its move. It asks other offices whether they admit
 * it, and then the parents that they name.
 */
public final class ParentSearch {
  private static final int CHILDLESS_CANDIDATE_COUNT = 3;

  /**
   * The answer of a candidate.
   *
   * @param referral the parent that it names as it refuses this office
   */
  public record Answer(boolean isAdmitted, @Nullable Office referral) {
    public static final Answer NONE = new Answer(false, null);
  }

  /** Asks one office, without opening a link. */
  @FunctionalInterface
  public interface Probe {
    Answer probeOffice(Office candidate) throws InterruptedException;
  }

  private ParentSearch() {}

  /**
   * Returns an office or address other than the known parent's that admits {@code officeId}.
   *
   * @param searchCount the searches that have failed in a row, which selects childless candidates
   */
  public static @Nullable Office findParent(
      int officeId,
      MembershipState membership,
      boolean isParentConnected,
      int searchCount,
      Probe probe)
      throws InterruptedException {
    Topology topology = membership.get();
    Office parent = topology.findOffice(topology.getParentId(officeId));
    Deque<Office> candidates =
        new ArrayDeque<>(listCandidates(topology, membership.listFileOffices(), searchCount));
    Set<String> probedEndpoints = new HashSet<>();
    String parentEndpoint = parent == null ? "" : getEndpoint(parent);
    if (isParentConnected) {
      probedEndpoints.add(parentEndpoint);
    }
    for (Office candidate = candidates.poll(); candidate != null; candidate = candidates.poll()) {
      Office member = topology.findOffice(candidate.id());
      if (candidate.id() == officeId
          || candidate.retired()
          || (member != null && member.retired())
          || !probedEndpoints.add(getEndpoint(candidate))) {
        continue;
      }
      Answer answer = probe.probeOffice(candidate);
      if (answer.referral() != null) {
        candidates.addFirst(answer.referral());
      } else if (answer.isAdmitted() && !getEndpoint(candidate).equals(parentEndpoint)) {
        return candidate;
      }
    }
    return null;
  }

  private static String getEndpoint(Office office) {
    return office.id() + "@" + office.address();
  }

  /** Returns each office that has children, and in rotation a few of the others. */
  private static List<Office> listCandidates(
      Topology topology, List<Office> fileOffices, int searchCount) {
    List<Office> offices = new ArrayList<>(topology.offices());
    offices.addAll(fileOffices);
    Set<String> endpoints = new HashSet<>();
    Set<Integer> parentIds = offices.stream().map(Office::parentId).collect(Collectors.toSet());
    List<Office> candidates = new ArrayList<>();
    List<Office> childless = new ArrayList<>();
    for (Office office : offices) {
      if (office.address() != null && endpoints.add(getEndpoint(office)) && !office.retired()) {
        (parentIds.contains(office.id()) ? candidates : childless).add(office);
      }
    }
    Collections.rotate(childless, searchCount * CHILDLESS_CANDIDATE_COUNT);
    candidates.addAll(childless.subList(0, Math.min(CHILDLESS_CANDIDATE_COUNT, childless.size())));
    return candidates;
  }
}
