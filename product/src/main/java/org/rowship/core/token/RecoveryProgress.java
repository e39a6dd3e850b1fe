package org.rowship.core.token;

import java.util.List;

/**
 * How far an office has recovered since its database started.
 *
 * @param pendingIds the offices that its tokens wait for
 * @param isCaughtUp whether it has also recovered the changes of all other offices
 */
public record RecoveryProgress(List<Integer> pendingIds, boolean isCaughtUp) {}
