package org.rowship.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.version.ChangeId;

/** Compares the open-addressing tables with the JDK's collections. */
class RowEditTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 50, 5000})
  void groupsChangesByKeyInOrder(int changeCount) {
    List<Change> changes = createChanges(changeCount);
    Map<RowKey, List<Change>> expected =
        changes.stream()
            .collect(Collectors.groupingBy(Change::key, LinkedHashMap::new, Collectors.toList()));
    assertThat(RowEdit.groupByRow(changes).stream().map(RowEdit::getChanges))
        .containsExactlyElementsOf(expected.values());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 50, 5000})
  void findsTheEditsWhoseKeysAnotherBatchHas(int changeCount) {
    List<Change> earlier = createChanges(changeCount);
    Set<RowKey> earlierKeys = earlier.stream().map(Change::key).collect(Collectors.toSet());
    List<RowEdit> edits = RowEdit.groupByRow(createChanges(changeCount));
    BitSet expected = new BitSet();
    for (int index = 0; index < edits.size(); index++) {
      expected.set(index, earlierKeys.contains(edits.get(index).getKey()));
    }
    assertThat(new KeyHashes(RowEdit.groupByRow(earlier)).findMatches(edits)).isEqualTo(expected);
  }

  private List<Change> createChanges(int changeCount) {
    List<Change> changes = new ArrayList<>();
    for (int counter = 1; counter <= changeCount; counter++) {
      byte[] image = new byte[1 + random.nextInt(20)];
      image[random.nextInt(image.length)] = (byte) (random.nextInt(8) * 32);
      Stamp stamp = new Stamp(new ChangeId(1, counter), 1, 0, 0, 0);
      changes.add(new Change(new RowKey(random.nextInt(2), image), 1, null, stamp, ChangeId.NONE));
    }
    return changes;
  }
}
