package org.rowship.core.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rowship.core.Samples;

/** Compares {@link CounterSet} and {@link VersionVector} with plain sets on random values. */
class VersionVectorTest {
  private final Random random = new Random(1);

  @Test
  void counterSetAgreesWithABitSet() {
    for (int round = 0; round < 5000; round++) {
      long[] counters = random.longs(random.nextInt(60), 1, 60).toArray();
      BitSet left = new BitSet();
      Arrays.stream(counters).forEach(counter -> left.set((int) counter));
      CounterSet leftSet = CounterSet.of(counters);
      CounterSet rightSet =
          round % 2 == 0
              ? Samples.createCounters(random)
              : CounterSet.ofRange(1 + random.nextInt(59), random.nextInt(59));
      BitSet right = toBits(rightSet);
      assertThat(toBits(leftSet)).isEqualTo(left);
      assertThat(leftSet.getCount()).isEqualTo(left.cardinality());
      assertThat(leftSet.getMax()).isEqualTo(Math.max(0, left.length() - 1));
      assertThat(leftSet.containsAll(rightSet)).isEqualTo(right.stream().allMatch(left::get));
      assertThat(leftSet.union(rightSet))
          .isEqualTo(toSet(IntStream.concat(left.stream(), right.stream())));
      assertThat(leftSet.subtract(rightSet))
          .isEqualTo(toSet(left.stream().filter(bit -> !right.get(bit))));
      assertThat(leftSet.getGaps())
          .isEqualTo(toSet(IntStream.range(1, left.length()).filter(bit -> !left.get(bit))));
    }
  }

  @Test
  void invalidBoundsAreRefused() {
    for (long[] bounds : new long[][] {{1}, {0, 2}, {2, 2}, {1, 3, 3, 4}, {5, Long.MIN_VALUE}}) {
      assertThatThrownBy(() -> CounterSet.ofBounds(bounds))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void versionVectorAgreesWithASetOfIds() {
    for (int round = 0; round < 2000; round++) {
      VersionVector left = Samples.createVersionVector(random);
      VersionVector right = Samples.createVersionVector(random);
      assertThat(toIds(left.union(right))).isEqualTo(Sets.union(toIds(left), toIds(right)));
      assertThat(toIds(left.subtract(right))).isEqualTo(Sets.difference(toIds(left), toIds(right)));
      assertThat(left.containsAll(right)).isEqualTo(toIds(left).containsAll(toIds(right)));
      assertThat(left.subtract(left)).isEqualTo(VersionVector.EMPTY);
      assertThat(left.getCount()).isEqualTo(toIds(left).size());
      assertThat(toIds(left.filterOffice(2)))
          .isEqualTo(
              toIds(left).stream()
                  .filter(id -> id.origin() >> 48 == 2)
                  .collect(Collectors.toSet()));
    }
  }

  /** Origins with few and with many common bits give tries of every schema version. */
  @Test
  void versionVectorOfManyOriginsAgreesWithASetOfIds() {
    for (int round = 0; round < 500; round++) {
      long[] origins = new long[round % 100 == 0 ? 3000 : 1 + random.nextInt(40)];
      Arrays.setAll(origins, index -> random.nextLong() >> random.nextInt(64));
      Set<ChangeId> shared = createIds(origins, 2 * origins.length);
      Set<ChangeId> leftIds = Sets.union(shared, createIds(origins, random.nextInt(5)));
      Set<ChangeId> rightIds = Sets.union(createIds(origins, random.nextInt(5)), shared);
      VersionVector left = toVersionVector(leftIds);
      VersionVector right = toVersionVector(rightIds);
      assertThat(toIds(left)).isEqualTo(leftIds);
      assertThat(leftIds).allMatch(left::contains);
      assertThat(toIds(left.union(right))).isEqualTo(Sets.union(leftIds, rightIds));
      assertThat(left.union(right)).isEqualTo(right.union(left));
      assertThat(toIds(left.subtract(right))).isEqualTo(Sets.difference(leftIds, rightIds));
      assertThat(left.containsAll(right)).isEqualTo(leftIds.containsAll(rightIds));
      assertThat(left.equals(right)).isEqualTo(leftIds.equals(rightIds));
      assertThat(left.countByOffice())
          .isEqualTo(
              leftIds.stream()
                  .collect(Collectors.groupingBy(ChangeId::getOfficeId, Collectors.counting())));
      assertThat(left.filterOffices(id -> id % 2 == 0))
          .isEqualTo(left.filterOrigins(origin -> ChangeId.getOfficeId(origin) % 2 == 0));
      assertThat(left.limitOrigins(3).getOriginCount()).isBetween(1, 3);
      assertThat(left.containsAll(left.limitOrigins(3))).isTrue();
    }
  }

  private Set<ChangeId> createIds(long[] origins, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index -> new ChangeId(origins[random.nextInt(origins.length)], 1 + random.nextInt(4)))
        .collect(Collectors.toSet());
  }

  private static VersionVector toVersionVector(Set<ChangeId> ids) {
    VersionVector.Builder builder = new VersionVector.Builder();
    ids.forEach(id -> builder.add(id.origin(), CounterSet.of(id.counter())));
    return builder.build();
  }

  private static BitSet toBits(CounterSet counters) {
    BitSet bits = new BitSet();
    IntStream.range(0, 64).filter(counters::contains).forEach(bits::set);
    return bits;
  }

  private static CounterSet toSet(IntStream counters) {
    return CounterSet.of(counters.asLongStream().toArray());
  }

  private static Set<ChangeId> toIds(VersionVector versionVector) {
    Set<ChangeId> ids = new HashSet<>();
    versionVector
        .asMap()
        .forEach(
            (origin, counters) ->
                toBits(counters).stream()
                    .forEach(counter -> ids.add(new ChangeId(origin, counter))));
    return ids;
  }
}
