package org.rowship.operations.status;

import static org.rowship.platform.text.Units.formatBytes;
import static org.rowship.platform.text.Units.formatCount;
import static org.rowship.platform.text.Units.formatSeconds;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.LinkLoad;
import org.rowship.operations.merge.MergeStatus;
import org.rowship.operations.status.OfficeStatus.Bottleneck;
import org.rowship.operations.status.OfficeStatus.DatabaseState;
import org.rowship.operations.status.OfficeStatus.LinkState;

/** Says why an office waits. A long wait also names the command that ends it. */
public final class DelayText {
  static final int LONG_WAIT_SECONDS = 45;

  /** Retiring cannot be undone, so it is suggested only after a longer outage than a holiday. */
  private static final Duration RETIREMENT_ADVICE_AGE = Duration.ofDays(7);

  public static final String UNADOPTED_ROWS =
      "its rows are set aside, and their edits may exist at no other office; run 'rowship office adopt' there";

  public static final String OVERLOAD_REMEDY =
      "give the link more bandwidth, raise bandwidth_mbit_s if either end sets it, or lower the edit rate; no edit is lost meanwhile";

  private static final Pattern COMMAND = Pattern.compile("run (SELECT|['\"]rowship)");
  private static final String DIAGNOSIS = "run 'rowship doctor' there";

  private DelayText() {}

  /** Returns why the office does not have all changes, or why others lack its changes. */
  public static String describeDelay(OfficeStatus office) {
    OfficeStatus.Link link = office.link();
    String databaseFault = describeDatabaseFault(office);
    if (databaseFault != null) {
      return databaseFault;
    } else if (link != null && link.state() == LinkState.DISCONNECTED) {
      return describeOutage(office, link);
    } else if (!office.reachable()) {
      return "unreachable, because a link on the path to it is down";
    } else if (!office.current()) {
      return "it is connected, but does not answer; its link is overloaded, or its agent or its database is paused: "
          + DIAGNOSIS;
    } else if (!office.blockedChannels().isEmpty()) {
      return describeBlockedChannels(office.blockedChannels());
    } else if (!office.snapshotTransfers().isEmpty()) {
      return describeTransfer(office.snapshotTransfers().get(0));
    } else if (Boolean.FALSE.equals(office.hasRows())) {
      return "it does not have its first copy of the rows";
    } else if (office.bottleneck() == Bottleneck.NONE) {
      return "it has no backlog of its own, and waits for changes that are in transit";
    }
    return describeBacklog(office);
  }

  /** Returns one text for each direction of the office's link that is too slow. */
  public static List<String> describeOverloads(OfficeStatus office) {
    OfficeStatus.Link link = office.link();
    List<String> texts = new ArrayList<>();
    if (link != null) {
      addOverload("from " + office.uplink(), link.fromParent().overload(), texts);
      addOverload("to " + office.uplink(), link.toParent().overload(), texts);
    }
    return texts;
  }

  private static void addOverload(
      String direction, LinkLoad.@Nullable Overload overload, List<String> texts) {
    if (overload != null) {
      texts.add(
          String.format(
              Locale.ROOT,
              "the link %s is too slow: it carries %.2f Mbit/s, but %s changes/s need about %.2f, so its backlog grows",
              direction,
              overload.bytesPerSecond() * 8e-6,
              formatCount(overload.rowsPerSecond()),
              overload.neededBytesPerSecond() * 8e-6));
    }
  }

  /** Returns null unless the office's merger has conflicts to examine. */
  public static @Nullable String describeMergeQueue(OfficeStatus office) {
    MergeStatus merge = office.health() == null ? null : office.health().merge();
    if (merge == null || merge.unexaminedCount() == 0) {
      return null;
    }
    return "its merger has not examined %s conflicts%s"
        .formatted(
            formatCount(merge.unexaminedCount()),
            merge.suspended() ? "; " + describeSuspension("merging is", office) : "");
  }

  static @Nullable String describeDatabaseFault(OfficeStatus office) {
    if (office.database() == DatabaseState.DOWN) {
      return "its database is down, by its agent's last message; start or resume PostgreSQL, and the agent if that has stopped since, or "
          + DIAGNOSIS;
    }
    String symptom =
        office.health() == null
            ? "its database seems not to respond, since its agent sends only heartbeats"
            : "its database has not answered a query for "
                + formatSeconds((double) office.health().queryWaitSeconds());
    return office.database() == DatabaseState.UNRESPONSIVE
        ? symptom + "; resume or restart PostgreSQL, or " + DIAGNOSIS
        : null;
  }

  static String describeBlockedChannels(List<OfficeStatus.BlockedChannel> channels) {
    OfficeStatus.BlockedChannel first = channels.get(0);
    return "the changes of %s%s have been blocked for %s"
        .formatted(
            first.origin(),
            channels.size() == 1 ? "" : " and " + (channels.size() - 1) + " more",
            describeWait(first.blockedSeconds(), first.cause()));
  }

  static String describeWait(double seconds, String cause) {
    return formatSeconds(seconds)
        + ": "
        + (seconds >= LONG_WAIT_SECONDS ? appendCommand(cause) : cause);
  }

  private static String appendCommand(String cause) {
    return COMMAND.matcher(cause).find()
        ? cause
        : cause + "; it resumes when that cause ends: resolve the other problems, or " + DIAGNOSIS;
  }

  static String describeSuspension(String subject, OfficeStatus office) {
    if (office.tokensSuspendedBy().isEmpty() && !office.blockedChannels().isEmpty()) {
      return subject + " suspended, because " + describeBlockedChannels(office.blockedChannels());
    }
    boolean isLong =
        office.health() != null && office.health().sessionSeconds() >= LONG_WAIT_SECONDS;
    return "%s suspended until it has caught up with %s%s"
        .formatted(
            subject,
            office.tokensSuspendedBy().isEmpty()
                ? "its neighbors"
                : String.join(", ", office.tokensSuspendedBy()),
            isLong
                ? "; restore those links or, only if its disk is not from a backup, run 'rowship office vouch' there"
                : "");
  }

  static String describeTransaction(OfficeStatus.LargeTransaction transaction) {
    return "%s a transaction of %s: %s of %s rows"
        .formatted(
            transaction.phase(),
            transaction.origin(),
            formatCount(transaction.doneRows()),
            formatCount(transaction.totalRows()));
  }

  static String describeTransfer(OfficeStatus.SnapshotTransfer transfer) {
    return "snapshot transfer from "
        + transfer.source()
        + ": "
        + describeTransferProgress(transfer);
  }

  /** The phase and the time left are first, because a progress bar truncates the text. */
  public static String describeTransferProgress(OfficeStatus.SnapshotTransfer transfer) {
    if (transfer.totalBytes() == 0) {
      return "the sender is reading its snapshot";
    }
    List<String> parts = new ArrayList<>();
    if (transfer.phase() != null) {
      parts.add(transfer.phase().replace('_', ' '));
    }
    if (transfer.waitingFor() != null) {
      parts.add(appendCommand("waiting for " + transfer.waitingFor()));
    } else if (transfer.secondsLeft() != null) {
      parts.add("about " + formatSeconds(transfer.secondsLeft()) + " left");
    }
    if (transfer.receivedBytes() < transfer.totalBytes()) {
      parts.add(
          "received %s of %s"
              .formatted(
                  formatBytes(transfer.receivedBytes()), formatBytes(transfer.totalBytes())));
    }
    if (transfer.receivedBytes() >= transfer.totalBytes() || transfer.mergedRows() > 0) {
      parts.add(
          "merged %s of %s rows"
              .formatted(formatCount(transfer.mergedRows()), formatCount(transfer.totalRows())));
    }
    if (transfer.inPlaceReason() != null) {
      parts.add("in place because " + transfer.inPlaceReason());
    }
    return String.join(", ", parts);
  }

  private static String describeBacklog(OfficeStatus office) {
    Double seconds = office.secondsToConverge();
    return "%s rows have waited up to %s; the %s is the bottleneck%s; %s"
        .formatted(
            formatCount(office.countKnownBacklogRows()),
            formatSeconds(Objects.requireNonNullElse(office.lagSeconds(), 0.0)),
            office.bottleneck().getLabel(),
            office.largeTransactions().isEmpty()
                ? ""
                : " (" + describeTransaction(office.largeTransactions().get(0)) + ")",
            seconds == null
                ? "if the backlog does not shrink, " + DIAGNOSIS
                : "it catches up in about " + formatSeconds(seconds));
  }

  private static String describeOutage(OfficeStatus office, OfficeStatus.Link link) {
    Double seconds = link.lastContactSeconds();
    String text =
        "the link to %s is down, last contact %s%s"
            .formatted(
                office.uplink(),
                seconds == null ? "unknown" : formatSeconds(seconds) + " ago",
                link.lastError() == null ? "" : " (" + link.lastError() + ")");
    if (seconds != null && seconds < LONG_WAIT_SECONDS) {
      return text
          + "; once the network, both agents and their databases are up, it reconnects by itself";
    }
    String farName = office.reachable() ? office.uplink() : office.name();
    text +=
        "; edits are kept on both sides. Check the network, the agent and its database, and run 'rowship doctor' at "
            + farName;
    if (seconds == null && office.release() == null) {
      return text + ", or 'rowship join' if it has never joined";
    } else if (seconds != null
        && seconds >= RETIREMENT_ADVICE_AGE.toSeconds()
        && !office.reachable()) {
      return text
          + "; only if it will never return, run 'rowship office retire' at the head office";
    }
    return text;
  }
}
