package org.rowship.core.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.rowship.core.codec.DependencyVectorCodec;
import org.rowship.core.codec.MalformedDataException;

class DependencyVectorTest {
  private final Random random = new Random(1);

  @Test
  void agreesWithItsDefinitionAsAMap() {
    for (int round = 0; round < 2000; round++) {
      VersionVector first = createVersionVector();
      VersionVector second = createVersionVector();
      int ownChannel = random.nextInt(10);
      Map<Integer, Long> counts = first.countByOffice();
      counts.remove(ownChannel);
      DependencyVector vector = DependencyVector.of(first, ownChannel);
      assertThat(vector.asMap()).isEqualTo(counts);
      assertThat(DependencyVectorCodec.decode(DependencyVectorCodec.encode(vector)))
          .isEqualTo(vector);

      Map<Integer, Long> otherCounts = second.countByOffice();
      Map<Integer, Long> missingCounts = new HashMap<>(counts);
      missingCounts.replaceAll((channel, count) -> count - otherCounts.getOrDefault(channel, 0L));
      missingCounts.values().removeIf(count -> count <= 0);
      assertThat(vector.getMissingCounts(second)).isEqualTo(missingCounts);

      otherCounts.forEach((channel, count) -> counts.merge(channel, count, Math::max));
      assertThat(vector.union(DependencyVector.of(otherCounts)).asMap()).isEqualTo(counts);
    }
  }

  @Test
  void channelsOutOfOrderAreMalformed() {
    assertThatThrownBy(() -> DependencyVectorCodec.decode(new byte[] {2, 5, 1, 4, 1}))
        .isInstanceOf(MalformedDataException.class);
  }

  private VersionVector createVersionVector() {
    VersionVector.Builder builder = new VersionVector.Builder();
    for (int count = random.nextInt(12); count > 0; count--) {
      builder.add(
          (long) (1 + random.nextInt(8)) << ChangeId.INCARNATION_BITS | random.nextInt(3),
          CounterSet.ofRange(1, (1L + random.nextInt(5)) << (10 * random.nextInt(5))));
    }
    return builder.build();
  }
}
