package org.rowship.core.segment;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Stamp;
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
  static List<FilteredSample> selectSamples(List<Stamp> stamps) {
    return selectLastSamples(
        Lists.transform(
            stamps, stamp -> new FilteredSample(stamp.id().counter(), stamp.editedAtMicros())));
  }

  /** Starts with the first sample of {@code primary}, which its origin archives for the segment. */
  static List<FilteredSample> merge(List<FilteredSample> primary, List<FilteredSample> others) {
    List<FilteredSample> samples = new ArrayList<>(primary.size() + others.size());
    samples.addAll(primary);
    samples.addAll(others);
    List<FilteredSample> merged = selectLastSamples(samples);
    if (!samples.isEmpty()) {
      merged.remove(samples.get(0));
      merged.add(0, samples.get(0));
    }
    return merged;
  }

  private static List<FilteredSample> selectLastSamples(List<FilteredSample> samples) {
    @Nullable FilteredSample[] lastSamples = new FilteredSample[2];
    for (FilteredSample sample : samples) {
      int index = sample.counter >= CounterBlocks.FIRST_COUNTER ? 0 : 1;
      FilteredSample last = lastSamples[index];
      if (last == null || last.counter < sample.counter) {
        lastSamples[index] = sample;
      }
    }
    List<FilteredSample> selected = new ArrayList<>(MAX_COUNT);
    for (FilteredSample sample : lastSamples) {
      if (sample != null) {
        selected.add(sample);
      }
    }
    return selected;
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
