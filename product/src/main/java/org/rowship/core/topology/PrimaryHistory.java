package org.rowship.core.topology;

import com.google.common.collect.ImmutableList;
import java.util.List;

/**
 * The databases on which the agent of one directory has run. A lower timeline alone does not mark a
 * former primary, because a restored backup has one too. A backup has other files.
 *
 * @param formerPrimaries those that the agent has left for a promoted copy, oldest first
 */
public record PrimaryHistory(DatabaseIdentity current, List<DatabaseIdentity> formerPrimaries) {
  private static final int MAX_FORMER_PRIMARY_COUNT = 32;

  public boolean isFormerPrimary(DatabaseIdentity database) {
    return formerPrimaries.contains(database);
  }

  /** Returns the history after a start on {@code database}. */
  public PrimaryHistory withCurrent(DatabaseIdentity database) {
    if (!database.isPromotedFrom(current)) {
      return new PrimaryHistory(database, formerPrimaries);
    }
    int count = formerPrimaries.size();
    return new PrimaryHistory(
        database,
        ImmutableList.<DatabaseIdentity>builder()
            .addAll(
                formerPrimaries.subList(Math.max(0, count + 1 - MAX_FORMER_PRIMARY_COUNT), count))
            .add(current)
            .build());
  }
}
