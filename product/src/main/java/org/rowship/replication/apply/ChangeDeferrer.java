package org.rowship.replication.apply;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.VersionVector;

/** Lets a higher layer take changes out of a channel, so that the rest need not wait for them. */
public interface ChangeDeferrer {
  ChangeDeferrer NONE = new ChangeDeferrer() {};

  /**
   * Returns {@code next} without its deferred changes. It may be asked repeatedly.
   *
   * @param isOverdue whether a {@link SegmentGate} has delayed {@code next} unusually long
   */
  default Segment deferChanges(Segment next, VersionVector applied, boolean isOverdue)
      throws SQLException {
    return next;
  }

  /**
   * Returns deferred changes outside {@code excluded} that {@code applied} lacks and that may
   * follow it, or null.
   */
  default @Nullable Segment findReadyChanges(
      int channel, VersionVector excluded, VersionVector applied) {
    return null;
  }
}
