package org.rowship.ship;

import org.jspecify.annotations.Nullable;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.shipping.Message;

/** Tells a peer how this office's knowledge has grown. It is silent while nothing changes. */
final class ProgressReporter {
  private final LocalOffice local;
  private boolean reportedHasRows;
  private boolean reportedCaughtUp;
  private Knowledge reportedLogged;
  private Knowledge reportedFlushed = Knowledge.EMPTY;
  private Knowledge reportedApplied = Knowledge.EMPTY;

  ProgressReporter(LocalOffice local, Message.Hello hello) {
    this.local = local;
    reportedHasRows = hello.hasRows();
    reportedLogged = hello.logged();
  }

  /** Only a child needs the applied knowledge, to confirm version numbers. */
  Message.@Nullable Progress createReport(boolean includesApplied, boolean isCaughtUp) {
    boolean hasRows = local.applied().hasRows();
    Knowledge flushed = local.flusher().getFlushed();
    Knowledge logged = local.log().getLogged();
    Knowledge applied = includesApplied ? local.applied().get() : reportedApplied;
    Message.Progress report =
        new Message.Progress(
            hasRows,
            isCaughtUp,
            logged.subtract(reportedLogged),
            flushed.subtract(reportedFlushed),
            applied.subtract(reportedApplied));
    if (hasRows == reportedHasRows
        && isCaughtUp == reportedCaughtUp
        && report.logged().isEmpty()
        && report.flushed().isEmpty()
        && report.applied().isEmpty()) {
      return null;
    }
    reportedHasRows = hasRows;
    reportedCaughtUp = isCaughtUp;
    reportedLogged = logged;
    reportedFlushed = flushed;
    reportedApplied = applied;
    return report;
  }
}
