package org.rowship.core.version;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Chars;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A summary of applied version vector: the number of known counters in each channel. An office
 * applies a prefix of each channel, so a count identifies that prefix. The highest counter would
 * not, since transactions commit out of counter order.
 *
 * <p>It is immutable. Most live segments have one with an entry for each office, so the entries are
 * held in arrays, in the order of their channels. An entry usually takes 6 bytes.
 */
public final class DependencyVector {
  public static final DependencyVector EMPTY = new DependencyVector(new char[0], new int[0], null);

  private final char[] channels;
  private final int[] lowCountBits;

  /** Null if each count is below 2^32. */
  private final int @Nullable [] highCountBits;

  private DependencyVector(char[] channels, int[] lowCountBits, int @Nullable [] highCountBits) {
    this.channels = channels;
    this.lowCountBits = lowCountBits;
    this.highCountBits = highCountBits;
  }

  public static DependencyVector of(Map<Integer, Long> countsByChannel) {
    Builder builder = new Builder(countsByChannel.size());
    new TreeMap<>(countsByChannel).forEach(builder::add);
    return builder.build();
  }

  /**
   * Summarizes the channels other than {@code ownChannel}, whose order needs no dependency vector.
   */
  public static DependencyVector of(VersionVector applied, int ownChannel) {
    Builder builder = new Builder(16);
    applied.forEachOfficeCount(
        (channel, count) -> {
          if (channel != ownChannel) {
            builder.add(channel, count);
          }
        });
    return builder.build();
  }

  public boolean isEmpty() {
    return channels.length == 0;
  }

  public int getEntryCount() {
    return channels.length;
  }

  public int getChannel(int index) {
    return channels[index];
  }

  public long getCount(int index) {
    return Integer.toUnsignedLong(lowCountBits[index])
        | (highCountBits == null ? 0 : (long) highCountBits[index] << Integer.SIZE);
  }

  public boolean hasChannel(int channel) {
    return Arrays.binarySearch(channels, (char) channel) >= 0;
  }

  /** Copies the counts, in the order of their channels. */
  public Map<Integer, Long> asMap() {
    Map<Integer, Long> countsByChannel = new TreeMap<>();
    for (int index = 0; index < channels.length; index++) {
      countsByChannel.put(getChannel(index), getCount(index));
    }
    return countsByChannel;
  }

  public DependencyVector union(DependencyVector other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    // Two origins' vectors usually differ in their own channels.
    Builder union = new Builder(Math.max(channels.length, other.channels.length) + 1);
    for (int left = 0, right = 0; left < channels.length || right < other.channels.length; ) {
      int leftChannel = left < channels.length ? channels[left] : Integer.MAX_VALUE;
      int rightChannel = right < other.channels.length ? other.channels[right] : Integer.MAX_VALUE;
      int channel = Math.min(leftChannel, rightChannel);
      long leftCount = leftChannel == channel ? getCount(left++) : 0;
      long rightCount = rightChannel == channel ? other.getCount(right++) : 0;
      union.add(channel, Math.max(leftCount, rightCount));
    }
    return union.build();
  }

  public boolean isCoveredBy(VersionVector applied) {
    return isEmpty() || getMissingCounts(applied).isEmpty();
  }

  /** Returns by how many counters {@code applied} is behind, for each channel in which it is. */
  public Map<Integer, Long> getMissingCounts(VersionVector applied) {
    Map<Integer, Long> missingCounts = new TreeMap<>();
    for (int index = 0; index < channels.length; index++) {
      long missingCount = getCount(index) - applied.filterOffice(channels[index]).getCount();
      if (missingCount > 0) {
        missingCounts.put(getChannel(index), missingCount);
      }
    }
    return missingCounts;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DependencyVector vector
        && Arrays.equals(channels, vector.channels)
        && Arrays.equals(lowCountBits, vector.lowCountBits)
        && Arrays.equals(highCountBits, vector.highCountBits);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(channels) + Arrays.hashCode(lowCountBits);
  }

  @Override
  public String toString() {
    return asMap().toString();
  }

  /** Takes entries in the order of their channels. */
  public static final class Builder {
    private char[] channels;
    private int[] lowCountBits;
    private int @Nullable [] highCountBits;
    private int entryCount;

    public Builder(int expectedEntryCount) {
      channels = new char[expectedEntryCount];
      lowCountBits = new int[expectedEntryCount];
    }

    public void add(int channel, long count) {
      checkArgument(
          entryCount == 0 || channel > channels[entryCount - 1],
          "channel %s of a dependency vector is out of order",
          channel);
      if (entryCount == channels.length) {
        resizeArrays(2 * entryCount + 1);
      }
      if (count >>> Integer.SIZE != 0) {
        highCountBits = highCountBits == null ? new int[channels.length] : highCountBits;
        highCountBits[entryCount] = (int) (count >>> Integer.SIZE);
      }
      channels[entryCount] = Chars.checkedCast(channel);
      lowCountBits[entryCount++] = (int) count;
    }

    public DependencyVector build() {
      if (entryCount < channels.length) {
        resizeArrays(entryCount);
      }
      return entryCount == 0 ? EMPTY : new DependencyVector(channels, lowCountBits, highCountBits);
    }

    private void resizeArrays(int length) {
      channels = Arrays.copyOf(channels, length);
      lowCountBits = Arrays.copyOf(lowCountBits, length);
      highCountBits = highCountBits == null ? null : Arrays.copyOf(highCountBits, length);
    }
  }
}
