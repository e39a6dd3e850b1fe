package org.rowship.replication.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.replication.capture.ChangeSorter.Entry;

class ChangeSorterTest {
  @Test
  void sortsMoreRunsThanOneMergeTakes() {
    List<Integer> numbers = new ArrayList<>(IntStream.range(0, 3000).boxed().toList());
    Collections.shuffle(numbers, new Random(1));
    try (SortFile file = new SortFile()) {
      ChangeSorter sorter = new ChangeSorter(file, Comparator.comparingLong(Entry::position), 1000);
      numbers.forEach(number -> sorter.addEntry(new Entry(createChange(number), number, 3, null)));
      int number = 0;
      for (Entry entry : sorter.sortEntries()) {
        assertThat(entry.depth()).isEqualTo(3);
        assertThat(sorter.readChange(entry))
            .usingRecursiveComparison()
            .isEqualTo(createChange(number++));
      }
      assertThat(number).isEqualTo(numbers.size());
    }
  }

  /** Every 500th change has values that exceed a block, and every 7th is a delete. */
  private static Change createChange(int number) {
    return new Change(
        new RowKey(5, createImage(number, 4)),
        9,
        number % 7 == 1 ? null : createImage(number, number % 500 == 0 ? 40_000 : 8),
        new Stamp(new ChangeId(1L << 48, number + 1L), 1, 0, 0, 0),
        ChangeId.NONE);
  }

  /** Returns a record of one bytea field in PostgreSQL's binary format. */
  private static byte[] createImage(int number, int length) {
    return ByteBuffer.allocate(12 + length)
        .putInt(1)
        .putInt(17)
        .putInt(length)
        .putInt(number)
        .array();
  }
}
