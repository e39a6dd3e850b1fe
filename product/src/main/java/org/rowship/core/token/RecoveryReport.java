package org.rowship.core.token;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Set;
import org.rowship.core.version.VersionVector;

/**
 * An office's answer to a suspended office.
 *
 * @param sessionId changes whenever the office may have lost changes, also by a crash that keeps
 *     its origin
 * @param isResumed whether the office has recovered all that it had before such a loss
 * @param settledMoveIds the moves whose ended links carried nothing that its disk lacks
 */
public record RecoveryReport(
    long sessionId,
    boolean isResumed,
    Set<Long> settledMoveIds,
    @JsonProperty("knowledge") VersionVector versionVector) {}
