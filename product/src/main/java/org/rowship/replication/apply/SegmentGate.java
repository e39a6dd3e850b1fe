package org.rowship.replication.apply;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.VersionVector;

/** Lets a higher layer delay a channel. The scheduler asks for each segment, in channel order. */
@FunctionalInterface
public interface SegmentGate {
  /** The cause with which a gate says that it applies the segment itself. It is not reported. */
  String APPLYING = "applying";

  /** Returns why {@code next} must wait, or null if it may follow the committed {@code applied}. */
  @Nullable String findWaitCause(Segment next, VersionVector applied) throws SQLException;
}
