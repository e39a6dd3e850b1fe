package org.rowship.core.delta;

import static org.rowship.core.codec.NumberModel.checkRange;
import static org.rowship.core.codec.NumberModel.mix;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.codec.NumberModel;
import org.rowship.core.topology.Office;
import org.rowship.core.version.DependencyVector;

/**
 * Codes each dependency vector of a link as its differences from the most similar recent one.
 * Offices apply the same rounds of live changes, so that is usually another office's, and equal.
 *
 * <p>A vector is held as an array with a slot for each channel that the link has seen. A slot has
 * the count plus 1, or 0 without a count. A vector omits its own channel, so that slot repeats the
 * reference's.
 */
final class DependencyModel {
  /** Bounds the memory that a few bytes can make a reader allocate. */
  private static final int MAX_BATCH_ENTRY_COUNT = 1 << 17;

  private static final int REFERENCE_INDEX_BITS = 5;

  /** The contexts of the fields. The numbers are part of the wire format. */
  private static final int IS_EMPTY = mix(1, 1);

  private static final int NEW_CHANNEL_COUNT = mix(1, 2);
  private static final int NEW_CHANNEL = mix(1, 3);
  private static final int HAS_OWN_CHANNEL = mix(1, 4);
  private static final int REFERENCE = mix(1, 5);
  private static final int DIFFERENCE_COUNT = mix(1, 6);
  private static final int IS_DIFFERENT = mix(1, 7);
  private static final int IS_HIGHEST = mix(1, 8);
  private static final int DIFFERENCE = mix(1, 9);

  private final NumberModel numbers;

  /** By channel, the slot plus 1, or 0 without a slot. */
  private int[] slotNumbers = new int[0];

  private int slotCount;

  /** The most recently used one is first. */
  private final List<long[]> references = new ArrayList<>(List.of(new long[0]));

  /** The highest value that each slot has had. */
  private long[] highestValues = new long[0];

  private boolean wasEmpty;
  private int readEntryCount;

  DependencyModel(NumberModel numbers) {
    this.numbers = numbers;
  }

  /** Must precede the vectors of each batch that is read. */
  void startReading() {
    readEntryCount = 0;
  }

  /** Writes and returns {@code vector}. A reader ignores it, and returns what was written. */
  DependencyVector codeVector(DependencyVector vector, int ownChannel) {
    wasEmpty = numbers.codeFlag(mix(IS_EMPTY, wasEmpty ? 1 : 0), vector.isEmpty());
    if (wasEmpty) {
      return DependencyVector.EMPTY;
    }
    codeNewChannels(vector);
    int omittedSlot =
        numbers.codeFlag(HAS_OWN_CHANNEL, vector.hasChannel(ownChannel))
            ? -1
            : findSlot(ownChannel);
    long[] values = new long[slotCount];
    for (int entry = 0; entry < vector.getEntryCount(); entry++) {
      values[findSlot(vector.getChannel(entry))] = vector.getCount(entry) + 1;
    }

    int index = numbers.isWriting() ? findReferenceIndex(values, omittedSlot) : 0;
    index = (int) numbers.codeSymbol(REFERENCE, index, REFERENCE_INDEX_BITS);
    long[] reference =
        references.remove((int) checkRange("a reference", index, references.size() - 1));
    references.add(0, reference);
    if (codeValues(values, reference, omittedSlot)) {
      references.add(0, values);
      if (references.size() > 1 << REFERENCE_INDEX_BITS) {
        references.remove(references.size() - 1);
      }
    }
    return numbers.isWriting() ? vector : createVector(values, omittedSlot);
  }

  /** Returns -1 for a channel that the link has not seen. */
  private int findSlot(int channel) {
    return channel < slotNumbers.length ? slotNumbers[channel] - 1 : -1;
  }

  private void codeNewChannels(DependencyVector vector) {
    List<Integer> added = new ArrayList<>();
    for (int entry = 0; entry < vector.getEntryCount(); entry++) {
      if (findSlot(vector.getChannel(entry)) < 0) {
        added.add(vector.getChannel(entry));
      }
    }
    long count = numbers.codeUnsigned(NEW_CHANNEL_COUNT, added.size());
    long channel = 0;
    for (int index = 0; index < checkRange("a channel count", count, Office.MAX_ID + 1); index++) {
      channel +=
          numbers.codeUnsigned(NEW_CHANNEL, numbers.isWriting() ? added.get(index) - channel : 0);
      int id = (int) checkRange("a channel", channel, Office.MAX_ID);
      if (findSlot(id) >= 0) {
        throw new MalformedDataException("a dependency vector adds channel " + id + " again");
      }
      slotNumbers = Ints.ensureCapacity(slotNumbers, id + 1, 16);
      slotNumbers[id] = ++slotCount;
    }
    if (count > 0) {
      highestValues = Arrays.copyOf(highestValues, slotCount);
      references.replaceAll(reference -> Arrays.copyOf(reference, slotCount));
    }
  }

  private int findReferenceIndex(long[] values, int omittedSlot) {
    int bestIndex = 0;
    int bestCount = Integer.MAX_VALUE;
    for (int index = 0; index < references.size() && bestCount > 0; index++) {
      int count = countDifferences(values, references.get(index), omittedSlot, bestCount);
      if (count < bestCount) {
        bestIndex = index;
        bestCount = count;
      }
    }
    return bestIndex;
  }

  private static int countDifferences(long[] values, long[] reference, int omittedSlot, int limit) {
    int count = 0;
    for (int slot = 0; slot < values.length && count < limit; slot++) {
      count += values[slot] != reference[slot] && slot != omittedSlot ? 1 : 0;
    }
    return count;
  }

  /** Fills {@code values} when reading. Returns whether they differ from {@code reference}. */
  private boolean codeValues(long[] values, long[] reference, int omittedSlot) {
    long count =
        numbers.codeUnsigned(
            DIFFERENCE_COUNT, countDifferences(values, reference, omittedSlot, Integer.MAX_VALUE));
    long remainingCount = checkRange("a difference count", count, values.length);
    int density = Long.numberOfLeadingZeros(16 * count / Math.max(1, values.length));
    for (int slot = 0; slot < values.length; slot++) {
      long known = reference[slot];
      boolean isOutdated = known < highestValues[slot];
      int context = mix(density, isOutdated ? 1 : 0);
      if (remainingCount == 0
          || slot == omittedSlot
          || !numbers.codeFlag(mix(IS_DIFFERENT, context), values[slot] != known)) {
        values[slot] = known;
        continue;
      }
      remainingCount--;
      values[slot] =
          isOutdated
                  && numbers.codeFlag(mix(IS_HIGHEST, context), values[slot] == highestValues[slot])
              ? highestValues[slot]
              : known + numbers.codeSigned(mix(DIFFERENCE, context), values[slot] - known);
      highestValues[slot] = Math.max(highestValues[slot], values[slot]);
    }
    return count > 0;
  }

  private DependencyVector createVector(long[] values, int omittedSlot) {
    DependencyVector.Builder vector =
        new DependencyVector.Builder(omittedSlot < 0 ? slotCount : slotCount - 1);
    for (int channel = 0; channel < slotNumbers.length; channel++) {
      int slot = findSlot(channel);
      if (slot >= 0 && values[slot] != 0 && slot != omittedSlot) {
        checkRange("a batch's dependency count", ++readEntryCount, MAX_BATCH_ENTRY_COUNT);
        vector.add(
            channel, checkRange("a dependency vector count", values[slot] - 1, Long.MAX_VALUE));
      }
    }
    return vector.build();
  }
}
