package org.rowship.cluster.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.cluster.proxy.LinkTraffic;

/** The offices of a local cluster. All links are simulated. */
public record LocalDeployment(LocalCluster cluster) implements Deployment {
  @Override
  public List<BenchOffice> getOffices() {
    return cluster.getOffices().stream()
        .map(
            office ->
                new BenchOffice(
                    office.getName(),
                    office.getId(),
                    office.getServer().getApplicationUrl(),
                    office.getServer().getAdminUrl(),
                    office.getDirectory() + "\0"))
        .toList();
  }

  @Override
  public void slowLinks(int delayMs, double bandwidthMbitS) throws IOException {
    cluster.slowAllLinks(delayMs, bandwidthMbitS);
  }

  @Override
  public void slowLink(String officeName, int delayMs, double bandwidthMbitS) throws IOException {
    cluster.slowLink(officeName, delayMs, bandwidthMbitS);
  }

  @Override
  public void setLinkCut(String officeName, boolean isCut) throws IOException {
    if (isCut) {
      cluster.cutLink(officeName, LinkConditions.Direction.BOTH);
    } else {
      cluster.endLinkCut(officeName);
    }
  }

  @Override
  public LinkTraffic getLinkTraffic(String officeName) throws IOException {
    return requireNonNull(cluster.getLinkTraffic().get(officeName));
  }
}
