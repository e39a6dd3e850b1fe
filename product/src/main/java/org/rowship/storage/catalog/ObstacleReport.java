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
public record ObstacleReport(List<Obstacle> obstacles, List<String> warnings, String fixScript) {
  /** {@code fix} is SQL, or null if the remedy takes a decision. */
  public record Obstacle(String message, @Nullable String fix) {}

  public void requireNoObstacles() {
    if (!obstacles.isEmpty()) {
      throw new IllegalArgumentException(
          obstacles.stream().map(Obstacle::message).collect(Collectors.joining("\n")));
    }
  }

  /** Adds obstacles that have no fix. */
  public ObstacleReport addObstacles(List<String> messages) {
    return new ObstacleReport(
        Stream.concat(obstacles.stream(), messages.stream().map(text -> new Obstacle(text, null)))
            .toList(),
        warnings,
        fixScript);
  }

  /** Omits the obstacles and warnings that {@code earlier} has too. */
  public ObstacleReport subtract(ObstacleReport earlier) {
    return new ObstacleReport(
        obstacles.stream().filter(obstacle -> !earlier.obstacles.contains(obstacle)).toList(),
        warnings.stream().filter(warning -> !earlier.warnings.contains(warning)).toList(),
        fixScript);
  }
}
