package org.rowship.platform.link;

import java.util.function.Supplier;
import org.rowship.core.route.OfficeState;
import org.rowship.core.route.RouteDelays;
import org.rowship.core.route.RouteTable;

/**
 * What a {@link LinkManager} selects the route from, and where it publishes it.
 *
 * @param state runs on the event loop, so it must not block
 */
public record RouteContext(RouteTable table, RouteDelays delays, Supplier<OfficeState> state) {}
