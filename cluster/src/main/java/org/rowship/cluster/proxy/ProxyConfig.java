package org.rowship.cluster.proxy;

import java.util.LinkedHashMap;
import java.util.Map;

/** The file from which the proxy reads its ports and the state of each office's link. */
record ProxyConfig(int controlPort, Map<String, Entry> links) {
  /**
   * @param socksPort the port through which the office dials its parent
   * @param listenPort the office's own port; the proxy connects only to such ports
   */
  record Entry(int socksPort, int listenPort, LinkConditions conditions) {}

  ProxyConfig withLink(String officeName, Entry entry) {
    Map<String, Entry> newLinks = new LinkedHashMap<>(links);
    newLinks.put(officeName, entry);
    return new ProxyConfig(controlPort, newLinks);
  }
}
