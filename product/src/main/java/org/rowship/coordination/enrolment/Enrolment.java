package org.rowship.coordination.enrolment;

import java.util.List;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.TableConfig;

/** What the head office returns for an invitation: the certificate and the network. */
public record Enrolment(byte[] certificate, List<Office> offices, List<TableConfig> tables) {
  /** What the invited office sends to its parent. */
  record Request(String officeName, byte[] publicKey) {}

  public NetworkConfig createNetworkConfig() {
    return new NetworkConfig(new Topology(offices), tables);
  }
}
