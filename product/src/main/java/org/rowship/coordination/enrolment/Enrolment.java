package org.rowship.coordination.enrolment;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.TableConfig;

/**
 * What the head office returns for an invitation: the certificate and the network.
 *
 * @param schema null if the head office or the parent has format 1, or if it comes in parts
 */
public record Enrolment(
    byte[] certificate,
    List<Office> offices,
    List<TableConfig> tables,
    @Nullable SchemaTemplate schema,
    @Nullable SchemaPart schemaPart) {
  /**
   * What the invited office sends to its parent.
   *
   * @param schemaOffset the start of the requested {@link SchemaPart}; null if the invited office
   *     or its parent is older than format 3
   */
  record Request(
      String officeName, byte[] publicKey, boolean needsDump, @Nullable Integer schemaOffset) {}

  public NetworkConfig createNetworkConfig() {
    return new NetworkConfig(new Topology(offices), tables);
  }
}
