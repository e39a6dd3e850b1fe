package org.rowship.core.topology;

/**
 * The end of a link in the tree's history.
 *
 * @param newParentId {@link Office#NONE} for a retirement
 */
public record OfficeMove(long id, int officeId, int oldParentId, int newParentId) {}
