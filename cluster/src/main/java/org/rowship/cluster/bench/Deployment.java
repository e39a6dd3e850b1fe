package org.rowship.cluster.bench;

import java.io.IOException;
import java.util.List;
import org.rowship.cluster.proxy.LinkTraffic;

/** The running offices of a benchmark, and the links that it controls. */
public interface Deployment {
  /** The head office is first. */
  List<BenchOffice> getOffices();

  /** Sets the one-way delay, and the bandwidth or 0 for no limit, of each simulated link. */
  void slowLinks(int delayMs, double bandwidthMbitS) throws IOException;

  void slowLink(String officeName, int delayMs, double bandwidthMbitS) throws IOException;

  /** Cuts or restores the link between an office and its parent. */
  void setLinkCut(String officeName, boolean isCut) throws IOException;

  LinkTraffic getLinkTraffic(String officeName) throws IOException;

  default BenchOffice getHead() {
    return getOffices().get(0);
  }

  default BenchOffice getOffice(String name) {
    return getOffices().stream()
        .filter(office -> office.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
