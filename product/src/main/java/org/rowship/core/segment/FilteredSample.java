package org.rowship.core.segment;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.version.CounterBlocks;

/**
 * The counter and the edit time of one change that a segment had before it was filtered. With it, a
 * partial office can prove which history it has received, even of changes that it does not hold.
 */
public record FilteredSample(long counter, long editedAtMicros) {
  /** {@link #merge} keeps a first sample, and the last of the single and of the block counters. */
  private static final int MAX_COUNT = 3;

  /**
   * Returns the samples of the highest block counter and the highest single counter, in that order.
   */
  static List<FilteredSample> selectSamples(List<Change> changes) {
    return selectLastSamples(
        Lists.transform(
            changes,
            change -> new FilteredSample(change.id().counter(), change.stamp().editedAtMicros())));
  }

  /** Starts with the first sample of {@code primary}, which its origin archives for the segment. */
  static List<FilteredSample> merge(List<FilteredSample> primary, List<FilteredSample> others) {
    Set<FilteredSample> samples = new LinkedHashSet<>();
    Iterables.addAll(samples, Iterables.limit(Iterables.concat(primary, others), 1));
    samples.addAll(selectLastSamples(Iterables.concat(primary, others)));
    return List.copyOf(samples);
  }

  private static List<FilteredSample> selectLastSamples(Iterable<FilteredSample> samples) {
    @Nullable FilteredSample[] lastSamples = new FilteredSample[2];
    for (FilteredSample sample : samples) {
      int index = sample.counter >= CounterBlocks.FIRST_COUNTER ? 0 : 1;
      FilteredSample last = lastSamples[index];
      if (last == null || last.counter < sample.counter) {
        lastSamples[index] = sample;
      }
    }
    return Arrays.stream(lastSamples).filter(Objects::nonNull).toList();
  }

  static void encode(List<FilteredSample> samples, Encoder output) {
    output.writeUnsigned(samples.size());
    samples.forEach(
        sample -> output.writeUnsigned(sample.counter).writeSigned(sample.editedAtMicros));
  }

  static List<FilteredSample> decode(Decoder input) {
    List<FilteredSample> samples = new ArrayList<>();
    for (int count = input.readInt("a sample count", MAX_COUNT); count > 0; count--) {
      samples.add(
          new FilteredSample(
              input.readLong("a sample's counter", Long.MAX_VALUE), input.readSigned()));
    }
    return samples;
  }
}
