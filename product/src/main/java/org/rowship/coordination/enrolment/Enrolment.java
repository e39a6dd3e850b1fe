package org.rowship.coordination.enrolment;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.TableConfig;

/**
 * What the head office returns for an invitation: the certificate and the network.
 *
 * @param schemaPart null if the head office or the parent has a release before 0.3.0
 */
public record Enrolment(
    byte[] certificate,
    List<Office> offices,
    List<TableConfig> tables,
    @Nullable SchemaPart schemaPart) {
  /**
   * What the invited office sends to its parent.
   *
   * @param schemaOffset the start of the requested {@link SchemaPart}; null if the invited office
   *     or its parent has a release before 0.3.0
   * @param formatVersion of the invited office; null if it or its parent has a release before 0.4.0
   */
  record Request(
      String officeName,
      byte[] publicKey,
      boolean needsDump,
      @Nullable Integer schemaOffset,
      @Nullable Integer formatVersion) {
    /** Returns {@code schemaOffset}, or refuses a request without it. */
    int requireSchemaOffset() {
      if (schemaOffset == null) {
        throw new IllegalArgumentException(
            FormatVersion.describeUnsupportedPeer("the invited office or its parent"));
      }
      return schemaOffset;
    }
  }

  /** Returns {@code schemaPart}, or refuses a response without it. */
  SchemaPart requireSchemaPart() throws IOException {
    if (schemaPart == null) {
      throw new IOException(FormatVersion.describeUnsupportedPeer("the parent or the head office"));
    }
    return schemaPart;
  }

  public NetworkConfig createNetworkConfig() {
    return new NetworkConfig(new Topology(offices), tables);
  }
}
