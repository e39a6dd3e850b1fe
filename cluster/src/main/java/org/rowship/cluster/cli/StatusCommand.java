package org.rowship.cluster.cli;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.rowship.app.cli.JsonOption;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.process.ManagedProcess;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.cluster.proxy.LinkTraffic;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowship cluster status}. */
@Command(
    name = "status",
    description = "Shows each office's processes, and the state and traffic of its parent link.",
    footer = "  rowship cluster status --directory /tmp/net")
final class StatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-20s %-8s %-8s %14s %14s  %s%n";

  @Mixin private ClusterDirectoryOption directory;
  @Mixin private JsonOption json;

  record OfficeStatus(String agent, String database, LinkConditions link, LinkTraffic traffic) {}

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = directory.open();
    Map<String, LinkTraffic> traffic = cluster.getLinkTraffic();
    Map<String, OfficeStatus> statuses = new LinkedHashMap<>();
    StringBuilder text =
        new StringBuilder(
            ROW_FORMAT.formatted("OFFICE", "AGENT", "DATABASE", "BYTES UP", "BYTES DOWN", "LINK"));
    for (LocalOffice office : cluster.getOffices()) {
      OfficeStatus status =
          new OfficeStatus(
              formatState(office.getAgent()),
              formatState(office.getServer().process()),
              cluster.getLinkConditions(office.getName()),
              traffic.getOrDefault(office.getName(), new LinkTraffic(0, 0)));
      statuses.put(office.getName(), status);
      text.append(
          ROW_FORMAT.formatted(
              office.getName(),
              status.agent(),
              status.database(),
              status.traffic().upByteCount(),
              status.traffic().downByteCount(),
              office.getId() == cluster.getHead().getId() ? "-" : formatLink(status.link())));
    }
    json.print(Map.of("offices", statuses), text::toString);
    return 0;
  }

  private static String formatState(ManagedProcess process) throws IOException {
    return process.getState().name().toLowerCase(Locale.ROOT);
  }

  private static String formatLink(LinkConditions link) {
    if (link.upCut() || link.downCut()) {
      return link.upCut() == link.downCut() ? "cut" : link.upCut() ? "cut up" : "cut down";
    }
    return link.equals(LinkConditions.HEALTHY)
        ? "healthy"
        : link.delayMs()
            + " ms"
            + (link.bandwidthMbitS() > 0 ? ", " + link.bandwidthMbitS() + " Mbit/s" : "");
  }
}
