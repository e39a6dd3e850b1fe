package org.rowship.migration;

import java.time.Instant;
import java.util.List;
import org.rowship.catalog.ShapeStep;
import org.rowship.core.knowledge.Knowledge;

/**
 * A schema change that the head office has committed.
 *
 * @param id random; it tells apart two migrations that a restored head office gave one version
 * @param previousId 0 for the first migration
 * @param steps the effect at the head office, which each office must reproduce
 * @param headKnowledge the changes that the head office had applied or saved
 * @param addsConstraints whether changes in {@code headKnowledge} may violate its constraints
 */
public record Migration(
    int version,
    int id,
    int previousId,
    Instant createdAt,
    SchemaChange change,
    List<ShapeStep> steps,
    Knowledge headKnowledge,
    boolean addsConstraints) {}
