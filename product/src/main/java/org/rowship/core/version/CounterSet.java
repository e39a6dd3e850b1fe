package org.rowship.core.version;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** An immutable set of positive counters, stored as sorted ranges. */
public final class CounterSet {
  public static final CounterSet EMPTY = ofBounds(new long[0]);

  /** Strictly increasing: an inclusive start, then an exclusive end, for each range. */
  private final BoundList bounds;

  private CounterSet(BoundList bounds) {
    this.bounds = bounds;
  }

  /** Returns the counters from {@code first} to {@code last}, both included. */
  public static CounterSet ofRange(long first, long last) {
    return last < first ? EMPTY : ofBounds(new long[] {first, last + 1});
  }

  /** Takes ownership of {@code bounds}: an inclusive start and an exclusive end for each range. */
  public static CounterSet ofBounds(long[] bounds) {
    checkArgument(bounds.length % 2 == 0, "bound count %s is odd", bounds.length);
    BoundList.Builder list = new BoundList.Builder();
    long previous = 0;
    for (long bound : bounds) {
      checkArgument(bound > previous, "bound %s does not exceed %s", bound, previous);
      list.add(bound);
      previous = bound;
    }
    return new CounterSet(list.build());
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
    return bounds.size();
  }

  public long getBound(int index) {
    return bounds.get(index);
  }

  public boolean isEmpty() {
    return bounds.size() == 0;
  }

  /** Returns the highest counter, or 0 if there is none. */
  public long getMax() {
    return isEmpty() ? 0 : bounds.get(bounds.size() - 1) - 1;
  }

  public long getCount() {
    long count = 0;
    for (int index = 0; index < bounds.size(); index += 2) {
      count += bounds.get(index + 1) - bounds.get(index);
    }
    return count;
  }

  /** Returns the counters below the highest one that are not in this set. */
  public CounterSet getGaps() {
    return ofRange(1, getMax()).subtract(this);
  }

  /** Returns each counter, in ascending order. */
  public LongStream streamCounters() {
    return LongStream.range(0, getBoundCount() / 2)
        .flatMap(
            index -> LongStream.range(getBound(2 * (int) index), getBound(2 * (int) index + 1)));
  }

  public boolean contains(long counter) {
    return bounds.countUpTo(counter) % 2 == 1;
  }

  public boolean containsAll(CounterSet other) {
    // New counters are usually the highest, so the search starts there.
    for (int index = other.bounds.size() - 2; index >= 0; index -= 2) {
      int count = bounds.countUpTo(other.bounds.get(index));
      if (count % 2 == 0 || bounds.get(count) < other.bounds.get(index + 1)) {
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
    for (int start = 0; start < bounds.size(); start += 2 * maxRangeCount) {
      int end = Math.min(bounds.size(), start + 2 * maxRangeCount);
      parts.add(ofBounds(IntStream.range(start, end).mapToLong(bounds::get).toArray()));
    }
    return parts;
  }

  /** Sweeps both lists of bounds, starting at the first bound that {@code other} can affect. */
  private CounterSet combine(CounterSet other, boolean isUnion) {
    int left = bounds.countUpTo(other.bounds.get(0) - 1);
    int right = 0;
    BoundList.Builder result = bounds.toBuilder(left);
    while (left < bounds.size() || right < other.bounds.size()) {
      long leftBound = left < bounds.size() ? bounds.get(left) : Long.MAX_VALUE;
      long rightBound = right < other.bounds.size() ? other.bounds.get(right) : Long.MAX_VALUE;
      long bound = Math.min(leftBound, rightBound);
      left += left < bounds.size() && leftBound == bound ? 1 : 0;
      right += right < other.bounds.size() && rightBound == bound ? 1 : 0;
      boolean inLeft = left % 2 == 1;
      boolean inRight = right % 2 == 1;
      boolean inResult = isUnion ? inLeft || inRight : inLeft && !inRight;
      if (inResult != (result.size() % 2 == 1)) {
        result.add(bound);
      }
    }
    return new CounterSet(result.build());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CounterSet set
        && bounds.size() == set.bounds.size()
        && IntStream.range(0, bounds.size())
            .allMatch(index -> bounds.get(index) == set.bounds.get(index));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(31 * getMax() + getCount());
  }

  /** Returns the set as a PostgreSQL {@code int8multirange} literal. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("{");
    for (int index = 0; index < bounds.size(); index += 2) {
      text.append(index == 0 ? "[" : ",[").append(bounds.get(index));
      text.append(',').append(bounds.get(index + 1)).append(')');
    }
    return text.append('}').toString();
  }

  /** Collects ranges that are added in the order of their first counters. They may overlap. */
  public static final class Builder {
    private final BoundList.Builder bounds = new BoundList.Builder();

    /** The exclusive end of the last range, or 0. */
    private long end;

    public Builder addRange(long first, long last) {
      if (end == 0) {
        bounds.add(first);
      } else if (first > end) {
        bounds.add(end);
        bounds.add(first);
      }
      end = Math.max(end, last + 1);
      return this;
    }

    /** The builder is not usable afterwards. */
    public CounterSet build() {
      if (end > 0) {
        bounds.add(end);
      }
      return new CounterSet(bounds.build());
    }
  }
}
