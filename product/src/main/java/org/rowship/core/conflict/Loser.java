package org.rowship.core.conflict;

import org.rowship.core.change.Change;

/**
 * A head that is in the conflict log.
 *
 * @param isReported false while a missing base could still show that it is an ancestor of the
 *     winner
 */
public record Loser(Change change, boolean isReported) {}
