package org.rowship.core.shipping;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Detects that one direction of a link is too slow for the current edit rate: it has been saturated
 * for half a minute, and its backlog has grown throughout. A catch-up saturates a link too, but its
 * backlog shrinks.
 */
public final class LinkLoad {
  private static final long WINDOW_MILLIS = 30_000;
  private static final int PART_COUNT = 3;
  private static final double MIN_SATURATED_SHARE = 0.7;

  /** The growth of the backlog in each part of the window, as a share of the rows sent in it. */
  private static final double MIN_GROWTH = 0.02;

  private final List<Sample> samples = new ArrayList<>();

  /** {@code sentRows} and {@code sentBytes} are totals. */
  public record Sample(
      long millis, boolean isSaturated, long backlogRows, long sentRows, long sentBytes) {}

  /** What the link delivers, and what it would have to deliver. */
  public record Overload(long bytesPerSecond, long neededBytesPerSecond, long rowsPerSecond) {}

  /** Must be called about once a second. */
  public void addSample(Sample sample) {
    samples.add(sample);
    while (samples.size() > 1 && sample.millis - samples.get(1).millis >= WINDOW_MILLIS) {
      samples.remove(0);
    }
  }

  /** Returns null unless the link is too slow. */
  public @Nullable Overload findOverload() {
    int lastIndex = samples.size() - 1;
    if (lastIndex < PART_COUNT
        || samples.get(lastIndex).millis - samples.get(0).millis < WINDOW_MILLIS
        || samples.stream().filter(Sample::isSaturated).count()
            < MIN_SATURATED_SHARE * samples.size()) {
      return null;
    }
    for (int part = 0; part < PART_COUNT; part++) {
      Sample start = samples.get(lastIndex * part / PART_COUNT);
      Sample end = samples.get(lastIndex * (part + 1) / PART_COUNT);
      long sentRows = end.sentRows - start.sentRows;
      if (sentRows <= 0 || end.backlogRows - start.backlogRows < MIN_GROWTH * sentRows) {
        return null;
      }
    }
    return measureOverload(samples.get(0), samples.get(lastIndex));
  }

  private static Overload measureOverload(Sample first, Sample last) {
    double seconds = (last.millis - first.millis) / 1000.0;
    double bytesPerSecond = (last.sentBytes - first.sentBytes) / seconds;
    long sentRows = last.sentRows - first.sentRows;
    long newRows = sentRows + last.backlogRows - first.backlogRows;
    return new Overload(
        Math.round(bytesPerSecond),
        Math.round(bytesPerSecond * newRows / sentRows),
        Math.round(newRows / seconds));
  }
}
