package org.rowship.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.ChangeKind;
import org.rowship.core.change.ColumnMask;
import org.rowship.core.change.RowImage;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.WireType;

class LinkChangeCodecTest {
  private static final int[] VALUE_LENGTHS = {-1, 0, 1, 2, 4, 8, 8, 10, 12, 16, 24, 25, 96, 97};

  @Test
  void readsEachMessageOfALink() {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      LinkChangeCodec writer = new LinkChangeCodec();
      LinkChangeCodec reader = new LinkChangeCodec();
      Map<RowKey, ChangeId> lastIds = new HashMap<>();
      for (int index = 0; index < 30; index++) {
        List<Change> changes =
            random.nextInt(4) == 0
                ? Samples.createChanges(random, random.nextInt(30))
                : createTypedChanges(random, random.nextInt(1 << random.nextInt(11)), lastIds);
        Decoder input = new Decoder(write(writer, changes));
        assertThat(describe(reader.read(input)))
            .as("message %d of seed %d", index, seed)
            .isEqualTo(describe(changes.stream().map(LinkChangeCodecTest::clearValues).toList()));
        assertThat(input.hasRemaining()).isFalse();
      }
    }
  }

  @Test
  void readsMoreLongColumnsThanAMessageHasSections() {
    Random random = new Random(0);
    byte[][] values = new byte[200][100];
    Arrays.stream(values).forEach(random::nextBytes);
    List<Change> changes = Collections.nCopies(2, createUpdate(1, 1, Samples.createImage(values)));
    assertThat(describe(new LinkChangeCodec().read(new Decoder(write(changes)))))
        .isEqualTo(describe(changes));
  }

  /** Both ends of a link must model alike, so a different result needs a new message type. */
  @Test
  void keepsItsWireFormat() {
    List<Change> changes = createTypedChanges(new Random(0), 5000, new HashMap<>());
    changes.addAll(createRewrites(new Random(0), 200, 1000));
    byte[] message = write(changes);
    assertThat(Hashing.sha256().hashBytes(message).toString()).startsWith("c6fc1d64ef0e9dca");
  }

  @Test
  void codesAScatteredKeyInLittleMoreThanItsEntropy() {
    Random random = new Random(0);
    assertThat(measureBytes(index -> createUpdate(index, random.nextInt(1 << 24), createImage())))
        .isBetween(3.0, 3.4);
  }

  @Test
  void codesTheKeyAndBaseOfABusyRowInAFewBits() {
    Random random = new Random(0);
    long[] keys = random.longs(4).toArray();
    Map<RowKey, ChangeId> lastIds = new HashMap<>();
    assertThat(
            measureBytes(
                index ->
                    linkChange(
                        createUpdate(index, keys[random.nextInt(4)], createImage()), lastIds)))
        .isBetween(0.25, 0.4);
  }

  @Test
  void predictsTimesVersionsAndRepeatedTexts() {
    Random random = new Random(0);
    assertThat(
            measureBytes(
                index -> {
                  byte[] image =
                      createImage(
                          new int[] {WireType.TIMESTAMPTZ.getOid(), WireType.TEXT.getOid()},
                          Longs.toByteArray(index * 1000L - 1000),
                          new byte[random.nextBoolean() ? 20 : 70]);
                  return createUpdate(index, index, image);
                }))
        .isBetween(0.125, 0.25);
  }

  @Test
  void predictsANumberFromTheSameRow() {
    Random random = new Random(0);
    long[] totals = random.longs(16, 0, 1 << 30).toArray();
    assertThat(
            measureBytes(
                index -> {
                  int key = random.nextInt(totals.length);
                  byte[] total = Longs.toByteArray(++totals[key]);
                  return createUpdate(
                      index, key, createImage(new int[] {WireType.INT8.getOid()}, total));
                }))
        .isBetween(0.5, 0.7);
  }

  /** 200 rows exceed the memory for images, so some edits have no previous version. */
  @ParameterizedTest
  @CsvSource({"20, 40", "200, 2000"})
  void codesARewrittenValueAsItsEdits(int rowCount, int maxBytes) {
    List<Change> changes = createRewrites(new Random(0), rowCount, 3000);
    byte[] message = write(changes);
    assertThat(describe(new LinkChangeCodec().read(new Decoder(message))))
        .isEqualTo(describe(changes));
    assertThat(message.length - 2 * rowCount * 2000).isLessThan(maxBytes * changes.size());
  }

  @Test
  void mutatedMessageIsReadOrRefused() {
    int refusedCount = 0;
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      byte[] message =
          write(
              seed % 2 == 0
                  ? createRewrites(random, 1, 12)
                  : createTypedChanges(random, 1 + random.nextInt(8), new HashMap<>()));
      // The code is at the end.
      message[message.length - 1 - random.nextInt(Math.min(message.length, 1 << (seed % 11)))] ^=
          (byte) (1 + random.nextInt(255));
      try {
        List<Change> changes = new LinkChangeCodec().read(new Decoder(message));
        changes.forEach(LinkChangeCodecTest::clearValues);
      } catch (MalformedDataException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(100, 999);
  }

  /** A repeated row takes a fraction of a byte, so the message's size bounds nothing. */
  @Test
  void refusesMoreImageBytesThanItsLimit() {
    Change change = createUpdate(1, 1, Samples.createImage(new byte[1000][]));
    int count = LinkChangeCodec.MAX_IMAGE_BYTES / change.getByteCount();
    byte[] message = write(Collections.nCopies(count, change));
    assertThat(new LinkChangeCodec().read(new Decoder(message))).hasSize(count);

    Decoder input = new Decoder(message);
    Encoder longer = new Encoder().writeUnsigned(input.readUnsigned());
    longer.writeUnsigned(input.readUnsigned() + 1000).writeBytes(input.readBytes());
    assertThatThrownBy(() -> new LinkChangeCodec().read(new Decoder(longer.toByteArray())))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("the size of a row image");
  }

  /** Returns the bytes of one change, once the codec has learned. */
  private static double measureBytes(IntFunction<Change> createChange) {
    LinkChangeCodec writer = new LinkChangeCodec();
    write(writer, IntStream.range(0, 10_000).mapToObj(createChange).toList());
    return write(writer, IntStream.range(10_000, 20_000).mapToObj(createChange).toList()).length
        / 10_000.0;
  }

  private static Change createUpdate(int index, long key, byte[] values) {
    return new Change(
        new RowKey(7, createImage(new int[] {WireType.INT8.getOid()}, Longs.toByteArray(key))),
        7,
        values,
        new Stamp(new ChangeId(Samples.ORIGIN, index + 2), 2, index * 1000L, 0, 0),
        new ChangeId(Samples.ORIGIN, 1));
  }

  /** Each change replaces up to two ranges of a value of about 2,000 bytes, also at its ends. */
  private static List<Change> createRewrites(Random random, int rowCount, int changeCount) {
    byte[][] values = new byte[rowCount][2000];
    Arrays.stream(values).forEach(random::nextBytes);
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < changeCount; index++) {
      int key = random.nextInt(rowCount);
      for (int editCount = random.nextInt(3); editCount > 0; editCount--) {
        byte[] value = values[key];
        int start = Ints.constrainToRange(random.nextInt(2400) - 200, 0, value.length);
        int end = Math.min(value.length, start + random.nextInt(10));
        byte[] inserted = new byte[random.nextInt(10)];
        random.nextBytes(inserted);
        values[key] =
            Bytes.concat(
                Arrays.copyOf(value, start),
                inserted,
                Arrays.copyOfRange(value, end, value.length));
      }
      changes.add(createUpdate(index, key, Samples.createImage(values[key])));
    }
    return changes;
  }

  /** The values have every wire type, with right and wrong lengths, and often repeat. */
  private static List<Change> createTypedChanges(
      Random random, int count, Map<RowKey, ChangeId> lastIds) {
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int tableId = random.nextInt(3) * 256 - 1;
      long origin = ((random.nextInt(3) * 512L) << ChangeId.INCARNATION_BITS) + random.nextInt(6);
      int keyNumber = random.nextInt(1 << random.nextInt(16));
      Change change =
          new Change(
              new RowKey(
                  tableId, createTypedImage(new Random(keyNumber * 7919L), 1 + keyNumber % 2)),
              random.nextInt(6),
              random.nextInt(5) == 0 ? null : createTypedImage(random, tableId > 500 ? 70 : 15),
              new Stamp(
                  new ChangeId(origin, random.nextLong() >>> random.nextInt(1, 64)),
                  random.nextInt(5),
                  random.nextLong() >> random.nextInt(64),
                  random.nextBoolean() ? 0 : ChangeId.getOfficeId(origin),
                  random.nextInt(3)),
              random.nextBoolean() ? ChangeId.NONE : new ChangeId(origin, random.nextInt(9)),
              random.nextInt(9) == 0 ? ChangeKind.EDIT : ChangeKind.UNSPECIFIED);
      change = random.nextBoolean() ? change : linkChange(change, lastIds);
      changes.add(change.withUnchangedColumns(random.nextBoolean() ? 0 : random.nextLong()));
    }
    return changes;
  }

  private static Change linkChange(Change change, Map<RowKey, ChangeId> lastIds) {
    ChangeId base = lastIds.put(change.key(), change.id());
    return base == null ? change : change.withBase(base);
  }

  private static byte[] createTypedImage(Random random, int columnCount) {
    WireType[] types = WireType.values();
    int firstType = columnCount < 3 ? random.nextInt(types.length) : 0;
    int[] typeOids = new int[columnCount];
    byte[][] values = new byte[columnCount][];
    for (int column = 0; column < columnCount; column++) {
      typeOids[column] = types[(firstType + column) % types.length].getOid();
      int length = VALUE_LENGTHS[random.nextInt(VALUE_LENGTHS.length)];
      if (length >= 0) {
        values[column] = new byte[length];
        (random.nextBoolean() ? random : new Random(random.nextInt(4))).nextBytes(values[column]);
      }
    }
    return createImage(typeOids, values);
  }

  private static byte[] createImage() {
    return Samples.createImage();
  }

  private static byte[] createImage(int[] typeOids, byte[]... values) {
    byte[] image = Samples.createImage(values);
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    for (int typeOid : typeOids) {
      ByteBuffer.wrap(image).putInt(offset, typeOid);
      offset = RowImage.getNextOffset(image, offset);
    }
    return image;
  }

  private static Change clearValues(Change change) {
    long mask = change.unchangedColumns();
    return change.values() == null
        ? change
        : change
            .withValues(change.schemaVersionId(), ColumnMask.clearColumns(change.values(), mask))
            .withUnchangedColumns(mask);
  }

  private static List<List<?>> describe(List<Change> changes) {
    return changes.stream()
        .<List<?>>map(
            change ->
                List.of(
                    change.key(),
                    change.schemaVersionId(),
                    change.values() == null ? "delete" : ByteBuffer.wrap(change.values()),
                    change.stamp(),
                    change.base(),
                    change.kind(),
                    change.unchangedColumns()))
        .toList();
  }

  private static byte[] write(List<Change> changes) {
    return write(new LinkChangeCodec(), changes);
  }

  private static byte[] write(LinkChangeCodec writer, List<Change> changes) {
    Encoder output = new Encoder();
    writer.write(changes, output);
    return output.toByteArray();
  }
}
