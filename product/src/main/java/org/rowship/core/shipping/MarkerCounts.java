package org.rowship.core.shipping;

/**
 * The number of an office's own markers.
 *
 * @param earlierCount those from before this session, including the lost ones that it has learned
 */
public record MarkerCounts(long totalCount, long earlierCount) {}
