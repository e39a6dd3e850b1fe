package org.rowship.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.Samples;
import org.rowship.core.version.ChangeId;

class KeyOrderTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 1023, 1024, 1025})
  void sortsIntegerKeys(int changeCount) {
    List<Change> expected =
        IntStream.range(-3, changeCount - 3)
            .mapToObj(id -> createChange(Ints.toByteArray(id)))
            .toList();
    List<Change> shuffled = new ArrayList<>(expected);
    Collections.shuffle(shuffled, new Random(1));
    assertThat(KeyOrder.sortChanges(shuffled)).isEqualTo(expected);
  }

  @Test
  void keysWithOnePrefixKeepTheirOrder() {
    List<Change> changes =
        List.of(createChange(new byte[12]), createChange(new byte[0]), createChange(new byte[9]));
    assertThat(KeyOrder.sortChanges(changes)).isEqualTo(changes);
  }

  private static Change createChange(byte[] key) {
    return new Change(
        new RowKey(1, Samples.createImage(key)),
        1,
        null,
        new Stamp(new ChangeId(1, 1), 1, 0, 0, 0),
        ChangeId.NONE);
  }
}
