package org.rowship.core.version;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/** An immutable set of positive counters, stored as sorted ranges. */
public final class CounterSet {
  public static final CounterSet EMPTY = new CounterSet(new long[0]);

  /** Strictly increasing: an inclusive start, then an exclusive end, for each range. */
  private final long[] bounds;

  private CounterSet(long[] bounds) {
    this.bounds = bounds;
  }

  /** Returns the counters from {@code first} to {@code last}, both included. */
  public static CounterSet ofRange(long first, long last) {
    return last < first ? EMPTY : ofBounds(new long[] {first, last + 1});
  }

  /** Takes ownership of {@code bounds}: an inclusive start and an exclusive end for each range. */
  public static CounterSet ofBounds(long[] bounds) {
    checkArgument(bounds.length % 2 == 0, "bound count %s is odd", bounds.length);
    long previous = 0;
    for (long bound : bounds) {
      checkArgument(bound > previous, "bound %s does not exceed %s", bound, previous);
      previous = bound;
    }
    return new CounterSet(bounds);
  }

  /** Returns the set of {@code counters}, which it sorts in place. */
  public static CounterSet of(long... counters) {
    Arrays.sort(counters);
    long[] bounds = new long[counters.length * 2];
    int size = 0;
    for (long counter : counters) {
      if (size == 0 || counter > bounds[size - 1]) {
        bounds[size] = counter;
        size += 2;
      }
      bounds[size - 1] = counter + 1;
    }
    return ofBounds(Arrays.copyOf(bounds, size));
  }

  public int getBoundCount() {
    return bounds.length;
  }

  public long getBound(int index) {
    return bounds[index];
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  /** Returns the highest counter, or 0 if there is none. */
  public long getMax() {
    return isEmpty() ? 0 : bounds[bounds.length - 1] - 1;
  }

  public long getCount() {
    long count = 0;
    for (int index = 0; index < bounds.length; index += 2) {
      count += bounds[index + 1] - bounds[index];
    }
    return count;
  }

  /** Returns the counters below the highest one that are not in this set. */
  public CounterSet getGaps() {
    return ofRange(1, getMax()).subtract(this);
  }

  public boolean contains(long counter) {
    return countBoundsUpTo(counter) % 2 == 1;
  }

  public boolean containsAll(CounterSet other) {
    for (int index = 0; index < other.bounds.length; index += 2) {
      int count = countBoundsUpTo(other.bounds[index]);
      if (count % 2 == 0 || bounds[count] < other.bounds[index + 1]) {
        return false;
      }
    }
    return true;
  }

  public CounterSet union(CounterSet other) {
    if (containsAll(other)) {
      return this;
    }
    return isEmpty() ? other : combine(other, true);
  }

  public CounterSet subtract(CounterSet other) {
    if (other.containsAll(this)) {
      return EMPTY;
    }
    return other.isEmpty() ? this : combine(other, false);
  }

  /** Returns nonempty parts with at most {@code maxRangeCount} ranges each. */
  public List<CounterSet> split(int maxRangeCount) {
    List<CounterSet> parts = new ArrayList<>();
    for (int start = 0; start < bounds.length; start += 2 * maxRangeCount) {
      int end = Math.min(bounds.length, start + 2 * maxRangeCount);
      parts.add(new CounterSet(Arrays.copyOfRange(bounds, start, end)));
    }
    return parts;
  }

  private int countBoundsUpTo(long counter) {
    int index = Arrays.binarySearch(bounds, counter);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /** Sweeps both bound arrays, starting at the first bound that {@code other} can affect. */
  private CounterSet combine(CounterSet other, boolean isUnion) {
    long[] result = Arrays.copyOf(bounds, bounds.length + other.bounds.length);
    int left = countBoundsUpTo(other.bounds[0] - 1);
    int right = 0;
    int size = left;
    while (left < bounds.length || right < other.bounds.length) {
      long leftBound = left < bounds.length ? bounds[left] : Long.MAX_VALUE;
      long rightBound = right < other.bounds.length ? other.bounds[right] : Long.MAX_VALUE;
      long bound = Math.min(leftBound, rightBound);
      left += left < bounds.length && leftBound == bound ? 1 : 0;
      right += right < other.bounds.length && rightBound == bound ? 1 : 0;
      boolean inLeft = left % 2 == 1;
      boolean inRight = right % 2 == 1;
      boolean inResult = isUnion ? inLeft || inRight : inLeft && !inRight;
      if (inResult != (size % 2 == 1)) {
        result[size++] = bound;
      }
    }
    return new CounterSet(Arrays.copyOf(result, size));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CounterSet set && Arrays.equals(bounds, set.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  /** Returns the set as a PostgreSQL {@code int8multirange} literal. */
  @Override
  public String toString() {
    StringJoiner ranges = new StringJoiner(",", "{", "}");
    for (int index = 0; index < bounds.length; index += 2) {
      ranges.add("[" + bounds[index] + "," + bounds[index + 1] + ")");
    }
    return ranges.toString();
  }

  /** Collects ranges that are added in the order of their first counters. They may overlap. */
  public static final class Builder {
    private long[] bounds = new long[2];
    private int size;

    public Builder addRange(long first, long last) {
      if (size == 0 || first > bounds[size - 1]) {
        bounds = size < bounds.length ? bounds : Arrays.copyOf(bounds, size * 2);
        bounds[size] = first;
        size += 2;
      }
      bounds[size - 1] = Math.max(bounds[size - 1], last + 1);
      return this;
    }

    public CounterSet build() {
      return ofBounds(Arrays.copyOf(bounds, size));
    }
  }
}
