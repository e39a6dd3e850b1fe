package org.rowship.app.agent;

import java.time.Duration;
import org.rowship.operations.conflict.ConflictRetention;

/** Starts the periodic jobs for conflicts. */
final class ConflictWiring {
  private static final Duration RETENTION_INTERVAL = Duration.ofMinutes(10);

  private ConflictWiring() {}

  static void start(OfficeContext office) {
    office.scheduler.schedule(
        "conflict-retention", RETENTION_INTERVAL, ConflictRetention::deleteResolvedConflicts);
  }
}
