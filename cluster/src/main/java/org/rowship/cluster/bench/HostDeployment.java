package org.rowship.cluster.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.util.ArrayList;
import java.util.List;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.cluster.proxy.LinkTraffic;
import org.rowship.cluster.proxy.RemoteLink;
import org.rowship.core.topology.Office;

/**
 * Offices that {@code benchmarks/office.sh} runs on separate hosts. Only the returning depot's link
 * is simulated: it dials its parent through this process.
 */
public final class HostDeployment implements Deployment, AutoCloseable {
  /** The port on which each agent accepts its children. */
  public static final int AGENT_PORT = 7480;

  private final List<BenchOffice> offices = new ArrayList<>();
  private final String returningName;
  private final RemoteLink link;
  private LinkConditions conditions = LinkConditions.HEALTHY;

  /** Takes one host for each office of {@code network}, in its order. */
  public HostDeployment(FreightNetwork network, List<String> hosts, HostAndPort proxyListen) {
    for (Office office : network.getOffices()) {
      String url = "postgresql://postgres@" + hosts.get(offices.size()) + ":5432/postgres";
      offices.add(new BenchOffice(office.name(), office.id(), url, url, ""));
    }
    returningName = network.getReturningName();
    int parentId = network.getOffices().get(getOffice(returningName).id() - 1).parentId();
    link = new RemoteLink(proxyListen, HostAndPort.fromParts(hosts.get(parentId - 1), AGENT_PORT));
  }

  @Override
  public List<BenchOffice> getOffices() {
    return offices;
  }

  @Override
  public void slowLinks(int delayMs, double bandwidthMbitS) {
    conditions = conditions.withSpeed(delayMs, bandwidthMbitS);
    link.setConditions(conditions);
  }

  @Override
  public void setLinkCut(String officeName, boolean isCut) {
    getLink(officeName)
        .setConditions(isCut ? conditions.withCut(LinkConditions.Direction.BOTH) : conditions);
  }

  @Override
  public LinkTraffic getLinkTraffic(String officeName) {
    return getLink(officeName).getTraffic();
  }

  @Override
  public void close() {
    link.close();
  }

  private RemoteLink getLink(String officeName) {
    checkArgument(
        officeName.equals(returningName),
        "only the link of %s is simulated, not that of %s",
        returningName,
        officeName);
    return link;
  }
}
