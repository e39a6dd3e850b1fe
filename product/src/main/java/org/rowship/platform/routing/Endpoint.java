package org.rowship.platform.routing;

/**
 * A named operation with a JSON request and response, served over {@code Rpc} or by the {@code
 * AdminServer}. Declare it once as a constant, and use it on both sides.
 *
 * @param name such as {@code status/get}
 */
public record Endpoint<Q, R>(String name, Class<Q> requestType, Class<R> responseType) {}
