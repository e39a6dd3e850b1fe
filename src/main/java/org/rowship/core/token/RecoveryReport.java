package org.rowship.core.token;

import java.util.Set;
import org.rowship.core.knowledge.Knowledge;

/**
 * An office's answer to a suspended office.
 *
 * @param isResumed whether the office has recovered all that its earlier incarnations had
 * @param settledMoveIds the moves whose ended links carried nothing that its disk lacks
 */
public record RecoveryReport(
    long origin, boolean isResumed, Set<Long> settledMoveIds, Knowledge knowledge) {}
