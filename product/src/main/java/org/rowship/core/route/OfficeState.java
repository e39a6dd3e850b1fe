package org.rowship.core.route;

import org.rowship.core.version.VersionVector;

/**
 * What route selection needs to know of its own office.
 *
 * @param isTransferring whether a snapshot transfer is running on the uplink, in either direction
 */
public record OfficeState(
    boolean hasRows, boolean isDatabaseResponsive, boolean isTransferring, VersionVector flushed) {}
