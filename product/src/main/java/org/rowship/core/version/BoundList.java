package org.rowship.core.version;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable list of increasing numbers. A dense list takes two bytes for each, and a list that
 * is derived from another shares their common prefix. So an agent can hold the many copies of a
 * version vector with millions of gaps until they are closed.
 */
final class BoundList {
  private static final int BLOCK_SIZE = 64;
  private static final Block[] NO_BLOCKS = new Block[0];

  private interface Block {
    long get(int index);
  }

  private final Block[] blocks;

  /** Fewer than {@link #BLOCK_SIZE} numbers after the blocks. */
  private final long[] tail;

  private BoundList(Block[] blocks, long[] tail) {
    this.blocks = blocks;
    this.tail = tail;
  }

  int size() {
    return blocks.length * BLOCK_SIZE + tail.length;
  }

  long get(int index) {
    int tailIndex = index - blocks.length * BLOCK_SIZE;
    return tailIndex >= 0 ? tail[tailIndex] : blocks[index / BLOCK_SIZE].get(index % BLOCK_SIZE);
  }

  /** Returns how many numbers are at most {@code number}. */
  int countUpTo(long number) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (get(middle) <= number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns a builder that starts with the first {@code count} numbers. */
  Builder toBuilder(int count) {
    Builder builder = new Builder();
    builder.blocks.addAll(Arrays.asList(blocks).subList(0, count / BLOCK_SIZE));
    for (int index = builder.size(); index < count; index++) {
      builder.add(get(index));
    }
    return builder;
  }

  static final class Builder {
    private final List<Block> blocks = new ArrayList<>();
    private long[] tail = new long[4];
    private int tailSize;

    int size() {
      return blocks.size() * BLOCK_SIZE + tailSize;
    }

    void add(long number) {
      tail = tailSize < tail.length ? tail : Arrays.copyOf(tail, 2 * tailSize);
      tail[tailSize++] = number;
      if (tailSize == BLOCK_SIZE) {
        blocks.add(packBlock(tail));
        tailSize = 0;
      }
    }

    BoundList build() {
      return new BoundList(blocks.toArray(NO_BLOCKS), Arrays.copyOf(tail, tailSize));
    }

    private static Block packBlock(long[] numbers) {
      long first = numbers[0];
      if (numbers[BLOCK_SIZE - 1] - first > 0xFF) {
        long[] copy = numbers.clone();
        return index -> copy[index];
      }
      byte[] offsets = new byte[BLOCK_SIZE];
      for (int index = 0; index < BLOCK_SIZE; index++) {
        offsets[index] = (byte) (numbers[index] - first);
      }
      return index -> first + Byte.toUnsignedInt(offsets[index]);
    }
  }
}
