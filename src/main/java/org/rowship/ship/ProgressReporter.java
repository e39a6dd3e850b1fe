package org.rowship.ship;

import org.jspecify.annotations.Nullable;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.shipping.Message;

/** Tells a peer how this office's knowledge has grown. It is silent while nothing changes. */
final class ProgressReporter {
  private final LocalOffice local;
  private Knowledge reportedLogged;

  /** The report that would tell the peer nothing new. */
  private Message.Progress redundantReport;

  ProgressReporter(LocalOffice local, Message.Hello hello) {
    this.local = local;
    reportedLogged = hello.logged();
    redundantReport =
        new Message.Progress(hello.hasRows(), false, Knowledge.EMPTY, hello.logged(), null);
  }

  /** Only a child needs the applied knowledge, to confirm version numbers. */
  Message.@Nullable Progress createReport(boolean includesApplied, boolean isCaughtUp) {
    boolean hasRows = local.applied().hasRows();
    Knowledge flushed = local.flusher().getFlushed();
    Knowledge logged = local.log().getLogged();
    if (flushed.isEmpty() && !logged.isEmpty()) {
      // Until the first flush, the report would list every origin as unflushed.
      return null;
    }
    Message.Progress report =
        new Message.Progress(
            hasRows,
            isCaughtUp,
            logged.subtract(reportedLogged),
            logged.subtract(flushed),
            includesApplied ? logged.subtract(local.flusher().getFlushedApplied()) : null);
    if (report.equals(redundantReport)) {
      return null;
    }
    reportedLogged = logged;
    redundantReport =
        new Message.Progress(
            hasRows, isCaughtUp, Knowledge.EMPTY, report.unflushed(), report.unapplied());
    return report;
  }
}
