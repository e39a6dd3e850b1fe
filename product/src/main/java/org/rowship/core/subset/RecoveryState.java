package org.rowship.core.subset;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;

/**
 * What one office tells the head office for {@link RowRecoveryRule}.
 *
 * @param deliverable what it can pass on in whole transactions. Of a partial office, these are at
 *     most its own changes
 * @param partial null for a full office
 * @param mergedByChildId the counters of each partial child's surplus for which it has merged a
 *     snapshot
 */
public record RecoveryState(
    VersionVector deliverable,
    @Nullable PartialVersionVector partial,
    Map<Integer, VersionVector> mergedByChildId) {}
