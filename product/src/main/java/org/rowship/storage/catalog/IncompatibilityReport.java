package org.rowship.storage.catalog;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that keeps a set of tables from replicating safely.
 *
 * @param warnings what may break, and cannot be decided from the catalog
 * @param fixScript removes, in one transaction, each obstacle that has a fix
 */
public record IncompatibilityReport(
    List<SchemaIncompatibility> obstacles, List<String> warnings, String fixScript) {
  /** {@code fix} is SQL, or null if the remedy takes a decision. */
  public record SchemaIncompatibility(String message, @Nullable String fix) {}

  public void requireNoObstacles() {
    if (!obstacles.isEmpty()) {
      throw new IllegalArgumentException(
          obstacles.stream().map(SchemaIncompatibility::message).collect(Collectors.joining("\n")));
    }
  }

  /** Adds obstacles that have no fix. */
  public IncompatibilityReport addIncompatibilitys(List<String> messages) {
    return new IncompatibilityReport(
        Stream.concat(
                obstacles.stream(),
                messages.stream().map(text -> new SchemaIncompatibility(text, null)))
            .toList(),
        warnings,
        fixScript);
  }

  /** Omits the obstacles and warnings that {@code earlier} has too. */
  public IncompatibilityReport subtract(IncompatibilityReport earlier) {
    return new IncompatibilityReport(
        obstacles.stream().filter(obstacle -> !earlier.obstacles.contains(obstacle)).toList(),
        warnings.stream().filter(warning -> !earlier.warnings.contains(warning)).toList(),
        fixScript);
  }
}
