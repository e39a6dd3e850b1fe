package org.rowship.replication.ship;

import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.VersionVector;

/** Tells a peer how this office's version vector has grown. It is silent while nothing changes. */
final class ProgressReporter {
  private final LocalOffice local;
  private VersionVector reportedLogged;

  /** The report that would tell the peer nothing new. */
  private Message.Progress redundantReport;

  ProgressReporter(LocalOffice local, Message.Hello hello) {
    this.local = local;
    reportedLogged = hello.logged();
    redundantReport =
        new Message.Progress(hello.hasRows(), false, VersionVector.EMPTY, hello.logged(), null);
  }

  /** Only a child needs the applied version vector, to confirm version numbers. */
  Message.@Nullable Progress createReport(boolean includesApplied, boolean isCaughtUp) {
    boolean hasRows = local.applied().hasRows();
    VersionVector flushed = local.flusher().getFlushed();
    VersionVector logged = local.log().getLogged();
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
            hasRows, isCaughtUp, VersionVector.EMPTY, report.unflushed(), report.unapplied());
    return report;
  }
}
