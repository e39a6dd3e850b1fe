package org.rowship.replication.apply;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Warns once of each blocked channel, and once of all channels that wait for a migration. */
final class WaitLog {
  /** A healthy migration arrives and runs sooner. One that fails logs its own warning. */
  private static final Duration MIGRATION_TIMEOUT = Duration.ofMinutes(1);

  private final Consumer<String> logger;
  private Set<Integer> loggedChannels = Set.of();
  private boolean isMigrationLogged;

  WaitLog(Consumer<String> logger) {
    this.logger = logger;
  }

  /** Takes all current waits. */
  void logNewWaits(List<ApplyScheduler.Wait> waits, long nowNanos) {
    Set<Integer> channels = new HashSet<>();
    boolean isMigrationOverdue = false;
    for (ApplyScheduler.Wait wait : waits) {
      if (!wait.needsMigration()) {
        channels.add(wait.channel());
        if (!loggedChannels.contains(wait.channel())) {
          logWait(wait);
        }
      } else if (!isMigrationOverdue
          && nowNanos - wait.sinceNanos() > MIGRATION_TIMEOUT.toNanos()) {
        isMigrationOverdue = true;
        if (!isMigrationLogged) {
          logWait(wait);
        }
      }
    }
    loggedChannels = channels;
    isMigrationLogged = isMigrationOverdue;
  }

  private void logWait(ApplyScheduler.Wait wait) {
    logger.accept(
        "changes of office %d are kept and will be retried: %s"
            .formatted(wait.channel(), wait.cause()));
  }
}
