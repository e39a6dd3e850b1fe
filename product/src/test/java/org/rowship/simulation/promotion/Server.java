package org.rowship.simulation.promotion;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.promotion.FenceReport;
import org.rowship.core.promotion.FenceRounds;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.topology.Promotion;

/** One office's disk, and what its agent and its database have in memory. */
final class Server {
  final int id;
  final Disk initialDisk;
  Disk disk;
  @Nullable Disk backup;
  long sessionId;
  boolean isRunning = true;
  boolean isCaughtUp = true;
  boolean isHalted;

  /** Whether a restore has made it forget a fence or a commit. */
  boolean hasForgottenPromotion;

  /** The attempt that a running command advances. */
  @Nullable Promotion attempt;

  @Nullable FenceRounds rounds;
  final Deque<Integer> unaskedIds = new ArrayDeque<>();
  final Map<Integer, FenceReport> reports = new HashMap<>();

  Server(int id, Disk disk) {
    this.id = id;
    this.disk = disk;
    initialDisk = disk.copy();
  }

  void restart(long newSessionId) {
    sessionId = newSessionId;
    isRunning = true;
    isCaughtUp = false;
    endCommand();
  }

  void endCommand() {
    attempt = null;
    rounds = null;
    unaskedIds.clear();
    reports.clear();
  }

  boolean isUp() {
    return isRunning && !isHalted;
  }

  int getHeadId() {
    return disk.getTree().getHead().id();
  }

  boolean isRetired(int officeId) {
    return disk.getTree().findOffice(officeId).retired();
  }

  boolean canWrite() {
    return isUp() && isCaughtUp && !isRetired(id) && disk.getToken().holderId() == id;
  }

  RecoveryReport createReport() {
    return new RecoveryReport(sessionId, isCaughtUp, Set.of(), disk.getVersionVector());
  }
}
