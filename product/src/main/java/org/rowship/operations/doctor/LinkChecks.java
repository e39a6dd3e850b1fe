package org.rowship.operations.doctor;

import java.util.ArrayList;
import java.util.List;
import org.rowship.operations.status.DelayText;
import org.rowship.operations.status.NetworkStatus;
import org.rowship.operations.status.OfficeStatus;

/** Checks the links and the fallback connections that have this office at one end. */
final class LinkChecks {
  private LinkChecks() {}

  static List<Check> checkLinks(NetworkStatus status) {
    List<Check> checks = new ArrayList<>();
    for (OfficeStatus office : status.offices()) {
      boolean isOwn = office.name().equals(status.office());
      OfficeStatus.Link link = office.link();
      if (link != null && (isOwn || status.office().equals(office.uplink()))) {
        boolean connected = link.state() == OfficeStatus.LinkState.CONNECTED;
        checks.add(
            Check.recommend(
                "link " + office.name() + " to " + office.uplink(),
                connected,
                "connected",
                connected ? "connected" : DelayText.describeDelay(office),
                "check that both agents run, and that %s can reach the address of %s"
                    .formatted(office.name(), office.uplink())));
        // The office's own link is among its problems, which the doctor lists too.
        for (String overload : isOwn ? List.<String>of() : DelayText.describeOverloads(office)) {
          checks.add(
              Check.recommend(
                  "link speed " + office.name() + " to " + office.uplink(),
                  false,
                  "enough for the edit rate",
                  overload,
                  DelayText.OVERLOAD_REMEDY));
        }
      }
      for (OfficeStatus.Fallback fallback : office.fallbacks()) {
        // The head office shows all faults, because the operator changes fallbacks there.
        boolean isShown =
            isOwn
                || fallback.name().equals(status.office())
                || (fallback.state().isDisconnected() && status.isFromHeadOffice());
        if (isShown && fallback.state() != OfficeStatus.FallbackState.UNKNOWN) {
          checks.add(checkFallback(office, fallback));
        }
      }
    }
    return checks;
  }

  private static Check checkFallback(OfficeStatus office, OfficeStatus.Fallback fallback) {
    return Check.recommend(
        "fallback " + office.name() + " to " + fallback.name(),
        !fallback.state().isDisconnected(),
        "connected",
        fallback.state().getLabel()
            + (fallback.lastError() == null ? "" : " (" + fallback.lastError() + ")"),
        "%1$s cannot use it if %3$s fails; check that %2$s runs, and that firewalls let %1$s dial its address, or run 'rowship office fallback %1$s' with --to or --none at the head office"
            .formatted(office.name(), fallback.name(), office.parent()));
  }
}
