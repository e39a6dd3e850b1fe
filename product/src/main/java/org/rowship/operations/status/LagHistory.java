package org.rowship.operations.status;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The recent lag and backlog of each office, for the console's plots. */
public final class LagHistory {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(900);
  private static final int MAX_POINT_COUNT = 300;

  private final Deque<Point> points = new ArrayDeque<>();

  /** The arrays are parallel. */
  public record Point(long epochMillis, int[] officeIds, float[] lagSeconds, long[] backlogRows) {}

  synchronized void addStatus(NetworkStatus status) {
    Instant time = status.generatedAt();
    if (!points.isEmpty()
        && Math.abs(time.toEpochMilli() - points.getLast().epochMillis())
            < MIN_INTERVAL.toMillis()) {
      return;
    }
    List<OfficeStatus> offices = status.offices();
    float[] lagSeconds = new float[offices.size()];
    for (int index = 0; index < lagSeconds.length; index++) {
      lagSeconds[index] = (float) offices.get(index).lagSeconds();
    }
    points.addLast(
        new Point(
            time.toEpochMilli(),
            offices.stream().mapToInt(OfficeStatus::id).toArray(),
            lagSeconds,
            offices.stream().mapToLong(OfficeStatus::countBacklogRows).toArray()));
    if (points.size() > MAX_POINT_COUNT) {
      points.removeFirst();
    }
  }

  public synchronized List<Point> getPointsAfter(long epochMillis) {
    return points.stream().filter(point -> point.epochMillis() > epochMillis).toList();
  }
}
