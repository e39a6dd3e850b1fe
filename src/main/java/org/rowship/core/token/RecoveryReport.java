package org.rowship.core.token;

import java.util.Set;
import org.rowship.core.knowledge.Knowledge;

/**
 * An office's answer to a suspended office.
 *
 * @param sessionId changes whenever the office may have lost knowledge, also by a crash that keeps
 *     its origin
 * @param isResumed whether the office has recovered all that it had before such a loss
 * @param settledMoveIds the moves whose ended links carried nothing that its disk lacks
 */
public record RecoveryReport(
    long sessionId, boolean isResumed, Set<Long> settledMoveIds, Knowledge knowledge) {}
