package org.rowship.operations.status;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rowship.core.route.RouteStatus;
import org.rowship.core.topology.Topology;
import org.rowship.operations.status.OfficeStatus.Fallback;
import org.rowship.operations.status.OfficeStatus.FallbackState;

/** Derives the state of an office's connections to its candidates from its own report. */
final class FallbackAnalyzer {
  private FallbackAnalyzer() {}

  /** {@code route} is null if the office has no current report. */
  static List<Fallback> listFallbacks(
      Topology topology, int officeId, @Nullable RouteStatus route) {
    return topology.getFallbackIds(officeId).stream()
        .map(
            id ->
                findCandidate(route, id)
                    .map(
                        candidate ->
                            new Fallback(
                                topology.getName(id),
                                FallbackState.valueOf(candidate.state().name()),
                                candidate.lastError()))
                    .orElse(new Fallback(topology.getName(id), FallbackState.UNKNOWN, null)))
        .toList();
  }

  /** Returns why an office that uses a fallback has no connection to its parent, or null. */
  static @Nullable String findParentError(int parentId, @Nullable RouteStatus route) {
    return findCandidate(route, parentId)
        .filter(parent -> route != null && route.uplinkId() != parentId)
        .filter(parent -> FallbackState.valueOf(parent.state().name()).isDisconnected())
        .map(parent -> parent.lastError() == null ? "no answer" : parent.lastError())
        .orElse(null);
  }

  private static Optional<RouteStatus.Candidate> findCandidate(
      @Nullable RouteStatus route, int candidateId) {
    return route == null
        ? Optional.empty()
        : route.candidates().stream().filter(other -> other.officeId() == candidateId).findFirst();
  }
}
