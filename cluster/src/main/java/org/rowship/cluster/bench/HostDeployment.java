package org.rowship.cluster.bench;

import com.google.common.net.HostAndPort;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.cluster.proxy.LinkTraffic;
import org.rowship.cluster.proxy.RemoteLink;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

/**
 * Offices that {@code benchmarks/office.sh} runs on separate hosts. Only some links are simulated:
 * their offices dial their parents and fallbacks through this process.
 */
public final class HostDeployment implements Deployment, AutoCloseable {
  /** The port on which each agent accepts its children. */
  public static final int AGENT_PORT = 7480;

  private final List<BenchOffice> offices = new ArrayList<>();
  private final Map<String, RemoteLink> linksByOfficeName = new HashMap<>();

  /**
   * Takes one host for each of {@code members}, whose IDs count from 1. {@code proxiesByOfficeName}
   * has the address at which each simulated link listens. Those links are cut at first if {@code
   * isCut}.
   */
  public HostDeployment(
      List<Office> members,
      List<String> hosts,
      Map<String, HostAndPort> proxiesByOfficeName,
      boolean isCut) {
    for (Office office : members) {
      String url = "postgresql://postgres@" + hosts.get(offices.size()) + ":5432/postgres";
      offices.add(new BenchOffice(office.name(), office.id(), url, url, ""));
      HostAndPort proxy = proxiesByOfficeName.get(office.name());
      if (proxy != null) {
        linksByOfficeName.put(
            office.name(), new RemoteLink(proxy, Set.copyOf(hosts), AGENT_PORT, isCut));
      }
    }
  }

  /** Gives each office the address of its host. {@code hosts} is empty for a local cluster. */
  static Topology createTopology(List<Office> members, List<String> hosts) {
    return new Topology(
        hosts.isEmpty()
            ? members
            : members.stream()
                .map(office -> office.withAddress(hosts.get(office.id() - 1) + ":" + AGENT_PORT))
                .toList());
  }

  @Override
  public List<BenchOffice> getOffices() {
    return offices;
  }

  @Override
  public void slowLinks(int delayMs, double bandwidthMbitS) {
    linksByOfficeName.values().forEach(link -> link.setSpeed(delayMs, bandwidthMbitS));
  }

  @Override
  public void slowLink(String officeName, int delayMs, double bandwidthMbitS) {
    getLink(officeName).setSpeed(delayMs, bandwidthMbitS);
  }

  @Override
  public void setLinkCut(String officeName, boolean isCut) {
    getLink(officeName).setCut(isCut);
  }

  @Override
  public LinkTraffic getLinkTraffic(String officeName) {
    return getLink(officeName).getTraffic();
  }

  @Override
  public void close() {
    linksByOfficeName.values().forEach(RemoteLink::close);
  }

  private RemoteLink getLink(String officeName) {
    RemoteLink link = linksByOfficeName.get(officeName);
    if (link == null) {
      throw new IllegalArgumentException(
          "only the links of %s are simulated, not that of %s"
              .formatted(linksByOfficeName.keySet(), officeName));
    }
    return link;
  }
}
