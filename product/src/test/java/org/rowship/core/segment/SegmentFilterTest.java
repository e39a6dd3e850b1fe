package org.rowship.core.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.subset.Scope;
import org.rowship.core.subset.Subscription;
import org.rowship.core.subset.TableScopes;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;

class SegmentFilterTest {
  private static final long ORIGIN = 2L << ChangeId.INCARNATION_BITS;
  private static final int SHARED_TABLE_ID = 2;
  private static final int SCOPED_TABLE_ID = 3;
  private static final int CHUNK_BYTES = 64;
  private static final Subscription SUBSCRIPTION = Subscription.of(List.of("10", "Žalec"));
  private static final TableScopes SCOPES =
      change ->
          switch (change.key().tableId()) {
            case SCOPED_TABLE_ID -> new Scope(List.of(2, 1));
            case SHARED_TABLE_ID, Change.MIGRATION_TABLE_ID -> Scope.SHARED;
            default -> null;
          };

  private final SegmentFilter filter = new SegmentFilter(SUBSCRIPTION);
  private final List<ChangeId> heldIds = new ArrayList<>();
  private long lastCounter;

  @Test
  void keepsTheHeldChangesInOrderAndAllCounters() {
    Random random = new Random(1);
    List<Segment> output = new ArrayList<>();
    for (int count = 0; count < 300; count++) {
      Stream.ofNullable(addSegment(createRandomChanges(random, random.nextInt(1, 5)), 1000))
          .forEach(output::add);
    }
    output.add(filter.takeSegment());

    output.forEach(Segment::validateBlock);
    assertThat(output).hasSizeBetween(10, 100).allMatch(segment -> segment.imageBytes() <= 1000);
    assertThat(output.stream().flatMap(segment -> segment.decodeBlock().stream()).map(Change::id))
        .containsExactlyElementsOf(heldIds);
    assertThat(output.stream().map(Segment::counters).reduce(CounterSet::union))
        .contains(CounterSet.ofRange(1, lastCounter));
    assertThat(filter.takeSegment()).isNull();
  }

  @Test
  void carriesTheSampleOfTheLastDroppedChange() {
    addSegment(List.of(createChange(SCOPED_TABLE_ID, "a", 10, "Celje")), 1000);
    addSegment(List.of(createChange(SCOPED_TABLE_ID, "b", 20, "Celje")), 1000);

    assertThat(filter.takeSegment().filteredSamples()).containsExactly(new FilteredSample(2, 200));
  }

  @Test
  void returnsASegmentWithoutDroppedChangesAsItIs() {
    Segment segment = createSegment(List.of(createChange(SHARED_TABLE_ID, 30)));
    filter.addSegment(segment, new ScopeIndex(segment.decodeBlock(), SCOPES), false, 1000);

    assertThat(filter.takeSegment()).isSameAs(segment);
  }

  /** The receiver runs the migration only once it has the earlier counters. */
  @Test
  void startsASegmentAtAMigration() {
    addSegment(List.of(createChange(SCOPED_TABLE_ID, "a", 20, "Celje")), 1000);

    Segment earlier = addSegment(List.of(createChange(Change.MIGRATION_TABLE_ID, 1)), 1000);

    assertThat(earlier.counters()).isEqualTo(CounterSet.of(1));
    assertThat(filter.takeSegment().counters()).isEqualTo(CounterSet.of(2));
  }

  @Test
  void namesAChangeOfAnUnknownTable() {
    Change unknown = createChange(9, 1);

    assertThat(
            new ScopeIndex(List.of(createChange(SHARED_TABLE_ID, 1), unknown), SCOPES)
                .findUnscopedChange())
        .isSameAs(unknown);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void filtersAChunkedPayloadRepeatably(int blockCount) {
    Random random = new Random(2);
    List<List<Change>> blocks =
        Stream.generate(() -> createRandomChanges(random, 3)).limit(blockCount).toList();
    Segment original =
        new Segment(
            ORIGIN,
            CounterSet.ofRange(1, lastCounter),
            lastCounter,
            0,
            new byte[0],
            new ChunkedPayload(7, 1, 1));
    List<byte[]> chunks = new ArrayList<>();
    List<byte[]> repeatedChunks = new ArrayList<>();

    Segment segment = filterPayload(original, blocks, chunks);

    segment.validateBlock();
    List<Change> changes = new ArrayList<>(segment.decodeBlock());
    for (ByteBuffer bytes = ByteBuffer.wrap(Bytes.concat(chunks.toArray(byte[][]::new)));
        bytes.hasRemaining(); ) {
      byte[] block = new byte[bytes.getInt()];
      bytes.get(block);
      changes.addAll(BlockCodec.decode(block));
    }
    assertThat(changes.stream().map(Change::id))
        .containsExactlyElementsOf(heldIds)
        .hasSize((int) segment.rowCount());
    assertThat(segment.counters()).isEqualTo(original.counters());
    assertThat(segment.chunkedPayload() == null).isEqualTo(blockCount == 1);
    assertThat(segment.filteredSamples())
        .startsWith(new FilteredSample(3, 300))
        .endsWith(new FilteredSample(lastCounter, 100 * lastCounter));
    assertThat(filterPayload(original, blocks, repeatedChunks).chunkedPayload())
        .isEqualTo(segment.chunkedPayload());
    assertThat(repeatedChunks).containsExactlyElementsOf(chunks);
    assertThat(new PayloadFilter(original, SUBSCRIPTION, CHUNK_BYTES).getPayloadId())
        .isNotIn(
            7L,
            new PayloadFilter(original, Subscription.of(List.of("10")), CHUNK_BYTES)
                .getPayloadId());
  }

  private static Segment filterPayload(
      Segment original, List<List<Change>> blocks, List<byte[]> chunks) {
    PayloadFilter payloadFilter = new PayloadFilter(original, SUBSCRIPTION, CHUNK_BYTES);
    blocks.forEach(block -> payloadFilter.addBlock(new ScopeIndex(block, SCOPES)));
    Segment segment = payloadFilter.finishSegment();
    Stream.generate(payloadFilter::pollChunk).takeWhile(Objects::nonNull).forEach(chunks::add);
    return segment;
  }

  /** The first key column is no scope column, and sometimes has a subscribed value. */
  private List<Change> createRandomChanges(Random random, int changeCount) {
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < changeCount; index++) {
      boolean isShared = random.nextInt(10) == 0;
      int site = 10 * random.nextInt(-1, 5);
      String town = List.of("Žalec", "žalec", "Celje", "", "010").get(random.nextInt(5));
      Change change =
          createChange(
              isShared ? SHARED_TABLE_ID : SCOPED_TABLE_ID,
              "10".repeat(random.nextInt(3)),
              site,
              town);
      changes.add(change);
      if (isShared || site == 10 || town.equals("Žalec")) {
        heldIds.add(change.id());
      }
    }
    return changes;
  }

  private Change createChange(int tableId, Object... keyValues) {
    lastCounter++;
    return new Change(
        Samples.createKey(tableId, keyValues),
        tableId,
        Samples.createImage(new byte[] {1}),
        new Stamp(new ChangeId(ORIGIN, lastCounter), 1, 100 * lastCounter, 0, 0),
        ChangeId.NONE);
  }

  private static Segment createSegment(List<Change> changes) {
    return Segment.ofChanges(ORIGIN, Segment.collectCounters(changes), changes);
  }

  private Segment addSegment(List<Change> changes, long maxImageBytes) {
    return filter.addSegment(
        createSegment(changes), new ScopeIndex(changes, SCOPES), false, maxImageBytes);
  }
}
