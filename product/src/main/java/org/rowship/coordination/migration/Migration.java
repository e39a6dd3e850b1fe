package org.rowship.coordination.migration;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.expiry.ExpiredKeys;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.catalog.SchemaVersionStep;

/**
 * A schema change that the head office has committed.
 *
 * @param id random; it tells apart two migrations that a restored head office gave one version
 * @param previousId 0 for the first migration
 * @param steps the effect at the head office, which each office must reproduce
 * @param headVersionVector the changes that the head office had applied or saved
 * @param addsConstraints whether changes in {@code headVersionVector} must be applied first, since
 *     they may violate its constraints or belong to a table or partition that it removes
 * @param runningOrigins see {@link FirstRunProof}; null if an office before format 4 issued or
 *     relayed the migration
 * @param removedDigests by table ID, see {@link RemovedRows}; null in the same case
 * @param addedTableDigests see {@link AddedTables}; null if an office before format 3 issued or
 *     relayed the migration
 * @param newPartitions null in the same case
 * @param constraintEffects by table ID; null if an office before format 4 issued or relayed it, or
 *     if it can add checks at an office of format 4
 */
public record Migration(
    int version,
    int id,
    int previousId,
    Instant createdAt,
    SchemaChange change,
    List<SchemaVersionStep> steps,
    @JsonProperty("head_knowledge") VersionVector headVersionVector,
    boolean addsConstraints,
    @Nullable Set<Long> runningOrigins,
    @Nullable Map<Integer, String> removedDigests,
    @Nullable Map<String, String> addedTableDigests,
    @Nullable List<NewPartitions.Partition> newPartitions,
    @Nullable Map<Integer, ConstraintNames.Effect> constraintEffects) {
  /** Returns the head office's value for the added value column {@code index}, if there is one. */
  byte @Nullable [] findConstant(int tableId, int index) {
    for (SchemaVersionStep step : steps) {
      if (step.tableId() == tableId && index < step.sources().size()) {
        return step.sources().get(index).constant();
      }
    }
    return null;
  }

  @Nullable ExpiredKeys findExpiredKeys() {
    return steps.stream()
        .map(SchemaVersionStep::expiredKeys)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  @Nullable String findRemovedDigest(int tableId) {
    return removedDigests == null ? null : removedDigests.get(tableId);
  }

  /** Returns whether it changes the replicated tables or their columns. */
  boolean changesColumns() {
    return !change.addedTables().isEmpty()
        || !change.removedTables().isEmpty()
        || steps.stream().anyMatch(step -> step.tableId() != Change.MIGRATION_TABLE_ID);
  }
}
