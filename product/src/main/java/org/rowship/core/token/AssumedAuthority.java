package org.rowship.core.token;

import java.util.Set;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/**
 * Decides whether the office {@code officeId} is current enough to act on its tokens. It must have
 * applied all that another office holds from each office whose authority it assumes: its own
 * earlier incarnations, the head office, which grants tokens and lists the links, and the retired
 * offices, which include the former head offices. No other office's backlog delays it.
 *
 * @param destroyedIds the offices that a promotion retires, which {@code topology} may list as
 *     active
 */
public record AssumedAuthority(int officeId, Topology topology, Set<Integer> destroyedIds) {
  public AssumedAuthority(int officeId, Topology topology) {
    this(officeId, topology, Set.of());
  }

  /** Returns the changes in {@code held}, by another office, that this office must apply first. */
  public VersionVector findMissingChanges(VersionVector held, VersionVector applied) {
    return held.subtract(applied).filterOffices(this::includesOffice);
  }

  public boolean isCurrent(VersionVector held, VersionVector applied) {
    return findMissingChanges(held, applied).isEmpty();
  }

  private boolean includesOffice(int authorId) {
    Office author = topology.findOffice(authorId);
    return authorId == officeId
        || authorId == topology.getHead().id()
        || destroyedIds.contains(authorId)
        || (author != null && author.retired());
  }
}
