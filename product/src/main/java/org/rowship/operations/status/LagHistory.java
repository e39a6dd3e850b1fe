package org.rowship.operations.status;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The recent lag and backlog of each office, for the console's plots. */
public final class LagHistory {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(900);
  private static final int MAX_POINT_COUNT = 300;

  private final Deque<Point> points = new ArrayDeque<>();

  /** A value is null if it is unknown, and a lower bound if a part of it is. */
  public record Sample(int officeId, @Nullable Double lag, @Nullable Long rows) {}

  /** All offices at one time. */
  public record Point(long epochMillis, List<Sample> samples) {}

  synchronized void addStatus(NetworkStatus status) {
    Instant time = status.generatedAt();
    if (!points.isEmpty()
        && Math.abs(time.toEpochMilli() - points.getLast().epochMillis())
            < MIN_INTERVAL.toMillis()) {
      return;
    }
    List<Sample> samples =
        status.offices().stream()
            .map(
                office ->
                    new Sample(
                        office.id(),
                        office.lagSeconds(),
                        office.hasKnownBacklog() || office.countKnownBacklogRows() > 0
                            ? office.countKnownBacklogRows()
                            : null))
            .toList();
    points.addLast(new Point(time.toEpochMilli(), samples));
    if (points.size() > MAX_POINT_COUNT) {
      points.removeFirst();
    }
  }

  public synchronized List<Point> getPointsAfter(long epochMillis) {
    return points.stream().filter(point -> point.epochMillis() > epochMillis).toList();
  }
}
