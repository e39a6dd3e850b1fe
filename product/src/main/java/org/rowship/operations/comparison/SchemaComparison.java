package org.rowship.operations.comparison;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.rowship.core.topology.Office;
import org.rowship.storage.catalog.SchemaDescription;

/** Names the differences between the schemas of offices. */
public final class SchemaComparison {
  private SchemaComparison() {}

  /** Returns the value that occurs most often in {@code values}, and of several the first. */
  public static <T> Optional<T> findMostFrequent(Collection<T> values) {
    return Multisets.copyHighestCountFirst(LinkedHashMultiset.create(values)).stream().findFirst();
  }

  /**
   * Compares each office with the most frequent schema. It omits the offices that have run other
   * migrations than most.
   */
  public static List<String> findDifferences(SnapshotSet snapshots) throws InterruptedException {
    int migrationId =
        findMostFrequent(
                snapshots.getOffices().stream()
                    .map(office -> snapshots.getSnapshot(office).findMigrationId())
                    .toList())
            .orElse(0);
    Map<Office, SchemaDescription> schemas =
        snapshots.callOffices(
            snapshots.getOffices().stream()
                .filter(office -> snapshots.getSnapshot(office).findMigrationId() == migrationId)
                .toList(),
            ComparisonProtocol.DESCRIBE);
    List<String> differences = new ArrayList<>();
    findMostFrequent(schemas.values())
        .ifPresent(
            expected -> {
              Office reference =
                  Maps.filterValues(schemas, expected::equals).keySet().iterator().next();
              schemas.forEach(
                  (office, schema) ->
                      differences.addAll(
                          schema.findDifferences(office.name(), expected, reference.name())));
            });
    return differences;
  }

  /**
   * Returns the tables that all offices have with the same columns. Rowship's own come first, since
   * its resolutions decide which losers are compared.
   */
  public static List<ComparisonProtocol.TableVersion> findCommonTables(SnapshotSet snapshots) {
    return snapshots.getOffices().stream()
        .map(office -> Set.copyOf(snapshots.getSnapshot(office).tables()))
        .reduce((left, right) -> Sets.intersection(left, right).immutableCopy())
        .orElse(Set.of())
        .stream()
        .sorted(
            Comparator.comparing(
                    (ComparisonProtocol.TableVersion table) -> !table.belongsToRowship())
                .thenComparing(ComparisonProtocol.TableVersion::name))
        .toList();
  }
}
