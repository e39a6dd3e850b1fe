package org.rowship.core.codec;

import static org.rowship.core.codec.NumberModel.checkRange;
import static org.rowship.core.codec.NumberModel.mix;

import com.google.common.primitives.ImmutableIntArray;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.change.ChangeKind;
import org.rowship.core.change.ColumnMask;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.topology.Office;
import org.rowship.core.version.ChangeId;

/**
 * Encodes the changes of one direction of a thin link. It learns from each message, so each end has
 * its own instance, through which every message passes once and in order. After an exception, the
 * instance is unusable. It takes about 1 MB.
 *
 * <p>The encoding is lossless, except that {@link Change#unchangedColumns()} are read as null. A
 * message has the {@link LongValues}, and then an arithmetic code of everything else.
 *
 * <p>One method codes a field in both directions, as in {@link NumberModel}.
 */
public final class LinkChangeCodec {
  public static final int MAX_CHANGE_COUNT = 1 << 17;

  /** The limit of one message's {@link Change#sumByteCounts} and new keys. */
  public static final int MAX_IMAGE_BYTES = 8 << 20;

  /** A reader passes this in place of the change that it does not know yet. */
  private static final Change UNKNOWN_CHANGE = Change.ofKey(new RowKey(0, new byte[0]), 0);

  private static final long INCARNATION_MASK = (1L << ChangeId.INCARNATION_BITS) - 1;
  private static final int ORIGIN_SLOT_COUNT = 1 << 9;

  /** How a change replaces its base. */
  private static final int NO_BASE = 0;

  private static final int OTHER_BASE = 1;
  private static final int RECENT_KEY = 2;
  private static final int RECENT_BASE = 3;

  /** Distinguishes the contexts of the fields. The numbers are part of the wire format. */
  private static final int TABLE = 1;

  private static final int SCHEMA_VERSION = 2;
  private static final int OPERATION = 3;
  private static final int ORIGIN = 4;
  private static final int COUNTER = 5;
  private static final int EDIT_TIME = 6;
  private static final int DISTANCE = 7;
  private static final int BASE_ORIGIN = 8;
  private static final int BASE_COUNTER = 9;
  private static final int VERSION = 10;
  private static final int TOKEN_HOLDER = 11;
  private static final int TOKEN_EPOCH = 12;
  private static final int KIND = 13;
  private static final int KEY = 14;
  private static final int VALUES = 15;
  private static final int MASK = 16;
  private static final int INCARNATION = 17;

  private final NumberModel numbers;
  private final LongValues longValues = new LongValues();
  private final ImageModel images;
  private final RecentRows recentRows;

  /** What each origin's previous change had, by the low bits of its office ID. */
  private final long[] lastCounters = new long[ORIGIN_SLOT_COUNT];

  private final long[] lastEditTimes = new long[ORIGIN_SLOT_COUNT];
  private final int[] lastOperations = new int[ORIGIN_SLOT_COUNT];
  private long lastOrigin;
  private long lastEditTime;

  public LinkChangeCodec() {
    this(new NumberModel(16, 11), new RecentRows(1 << 12));
  }

  private LinkChangeCodec(NumberModel numbers, RecentRows recentRows) {
    this.numbers = numbers;
    this.recentRows = recentRows;
    images = new ImageModel(numbers, longValues);
  }

  /** Returns an instance with half the memory, which suffices for about one block. */
  public static LinkChangeCodec createForOneMessage() {
    return new LinkChangeCodec(new NumberModel(15, 11), new RecentRows(1 << 10));
  }

  /** Returns the {@link Encoder#getSectionEnds} of the message at which {@code input} is. */
  public static ImmutableIntArray readSectionEnds(Decoder input) {
    return LongValues.readSectionEnds(input);
  }

  /** Appends one message. {@code changes} must be within this class's limits. */
  public void write(List<Change> changes, Encoder output) {
    Encoder code = new Encoder();
    ArithmeticCoder coder = ArithmeticCoder.createWriter(code);
    startMessage(coder, changes.size());
    changes.forEach(this::codeChange);
    coder.finishWriting();
    longValues.writeSections(output);
    output.writeUnsigned(changes.size());
    output.writeUnsigned(code.getSize()).writeRaw(code.getBuffer(), 0, code.getSize());
  }

  /** Consumes one message, or throws {@link MalformedDataException}. */
  public List<Change> read(Decoder input) {
    longValues.readSections(input);
    int count = input.readInt("a change count", MAX_CHANGE_COUNT);
    startMessage(ArithmeticCoder.createReader(input.readBytes()), count);
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      changes.add(codeChange(UNKNOWN_CHANGE));
    }
    longValues.finishReading();
    return changes;
  }

  private void startMessage(ArithmeticCoder coder, int changeCount) {
    numbers.setCoder(coder);
    images.startMessage(MAX_IMAGE_BYTES);
    images.reserveBytes(
        checkRange("a change count", changeCount, MAX_CHANGE_COUNT) * Change.STAMP_BYTES);
  }

  private Change codeChange(Change change) {
    long origin = codeOrigin(mix(0, ORIGIN), change.id().origin(), lastOrigin);
    int originSlot = ChangeId.getOfficeId(origin) & (ORIGIN_SLOT_COUNT - 1);
    int previous = lastOperations[originSlot];
    int tableId =
        (int) numbers.codeUnsigned(mix(previous, TABLE), change.key().tableId(), Long.SIZE);
    int table = mix(0, -tableId);
    int schemaVersionId =
        (int) numbers.codeRecent(mix(table, SCHEMA_VERSION), change.schemaVersionId());

    int slot = numbers.isWriting() ? recentRows.findSlot(change.key()) : -1;
    int operation =
        (int)
            numbers.codeSymbol(
                mix(mix(table, previous), OPERATION),
                classifyBase(change, slot) * 2 + (change.isDelete() ? 1 : 0),
                3);
    int baseClass = operation / 2;
    int context = mix(table, -operation);
    if (baseClass >= RECENT_KEY) {
      long distance =
          numbers.codeUnsigned(mix(table, DISTANCE), recentRows.subtractFromNewest(tableId, slot));
      slot = recentRows.subtractFromNewest(tableId, (int) distance);
    } else {
      slot = -1;
    }

    long counter =
        lastCounters[originSlot]
            + numbers.codeSigned(
                mix(mix(context, previous), COUNTER),
                change.id().counter() - lastCounters[originSlot]);
    ChangeId id = new ChangeId(origin, counter);
    ChangeId base =
        switch (baseClass) {
          case NO_BASE -> ChangeId.NONE;
          case RECENT_BASE -> recentRows.getId(slot);
          default -> codeBase(context, change.base(), id);
        };
    long editTime =
        codeEditTime(mix(context, previous), change.stamp().editedAtMicros(), origin, originSlot);
    Stamp stamp = codeStamp(context, change.stamp(), id, editTime, slot);

    RowKey key = codeKey(change.key(), tableId, slot, context, stamp);
    Change result =
        new Change(
            key, schemaVersionId, null, stamp, base, codeKind(mix(context, KIND), change.kind()));
    boolean isDelete = operation % 2 == 1;
    result = codeValues(change, result, isDelete, mix(table, baseClass == NO_BASE ? -1 : -2), slot);

    images.recordKey(key.image());
    recentRows.recordChange(slot, key, stamp);
    lastOrigin = origin;
    lastCounters[originSlot] = counter;
    lastOperations[originSlot] = context;
    return result;
  }

  private int classifyBase(Change change, int slot) {
    if (slot >= 0) {
      return recentRows.getId(slot).equals(change.base()) ? RECENT_BASE : RECENT_KEY;
    }
    return change.base().equals(ChangeId.NONE) ? NO_BASE : OTHER_BASE;
  }

  private long codeOrigin(int context, long origin, long likelyOrigin) {
    if (numbers.codeFlag(context, origin == likelyOrigin)) {
      return likelyOrigin;
    }
    long officeId = numbers.codeUnsigned(mix(context, 0), ChangeId.getOfficeId(origin));
    long incarnation = numbers.codeRecent(mix(INCARNATION, officeId), origin & INCARNATION_MASK);
    return (officeId << ChangeId.INCARNATION_BITS) | incarnation;
  }

  private ChangeId codeBase(int context, ChangeId base, ChangeId id) {
    long origin = codeOrigin(mix(context, BASE_ORIGIN), base.origin(), id.origin());
    int series = mix(mix(context, BASE_COUNTER), origin);
    long ownCounter = lastCounters[ChangeId.getOfficeId(origin) & (ORIGIN_SLOT_COUNT - 1)];
    return new ChangeId(
        origin,
        numbers.codePredicted(
            mix(mix(context, BASE_COUNTER), origin == id.origin() ? 0 : -1),
            series,
            base.counter(),
            ownCounter,
            0));
  }

  /** Live changes of many origins are closer to each other than to their origins' previous ones. */
  private long codeEditTime(int context, long editTime, long origin, int originSlot) {
    int timeContext = mix(mix(context, EDIT_TIME), origin == lastOrigin ? 0 : 1);
    lastEditTime =
        numbers.codePredicted(
            timeContext, timeContext, editTime, lastEditTimes[originSlot], lastEditTime);
    lastEditTimes[originSlot] = lastEditTime;
    return lastEditTime;
  }

  private Stamp codeStamp(int context, Stamp stamp, ChangeId id, long editTime, int slot) {
    long lastVersion = slot < 0 ? 0 : recentRows.getVersion(slot);
    long version =
        lastVersion + numbers.codeSigned(mix(context, VERSION), stamp.version() - lastVersion);
    int holderContext = mix(context, TOKEN_HOLDER);
    long holder =
        numbers.codeFlag(holderContext, stamp.tokenHolder() == id.getOfficeId())
            ? id.getOfficeId()
            : numbers.codeUnsigned(mix(holderContext, 0), stamp.tokenHolder());
    return new Stamp(
        id,
        checkRange("a version", version, Long.MAX_VALUE),
        editTime,
        (int) checkRange("a token holder", holder, Office.MAX_ID),
        checkRange(
            "a token epoch",
            numbers.codeUnsigned(mix(context, TOKEN_EPOCH), stamp.tokenEpoch()),
            Long.MAX_VALUE));
  }

  private RowKey codeKey(RowKey key, int tableId, int slot, int context, Stamp stamp) {
    if (slot >= 0) {
      RowKey recent = recentRows.getKey(tableId, slot);
      images.reserveBytes(recent.image().length);
      return recent;
    }
    int keyContext = mix(context, KEY);
    int[] typeOids = images.codeTypes(mix(mix(0, -tableId), KEY), key.image());
    return new RowKey(
        tableId,
        images.codeImage(
            key.image(), typeOids, 0, new ImageModel.Hints(keyContext, 0, stamp, null)));
  }

  private ChangeKind codeKind(int context, ChangeKind kind) {
    if (!numbers.codeFlag(context, kind.isEdit())) {
      return ChangeKind.UNSPECIFIED;
    } else if (!numbers.codeFlag(context + 1, kind.newKey() != null)) {
      return ChangeKind.EDIT;
    }
    byte[] source =
        kind.newKey() == null ? new byte[0] : kind.newKey().getBytes(StandardCharsets.UTF_8);
    long length = numbers.codeUnsigned(mix(context, 0), source.length);
    images.reserveBytes(length);
    byte[] bytes = numbers.isWriting() ? source : new byte[(int) length];
    longValues.codeValue(context, bytes, 0, bytes.length);
    return ChangeKind.ofKeyChange(new String(bytes, StandardCharsets.UTF_8));
  }

  /** Returns {@code result} with the values and the mask of {@code change}. */
  private Change codeValues(Change change, Change result, boolean isDelete, int context, int slot) {
    int valuesContext = mix(context, VALUES);
    byte[] image = change.values() == null ? new byte[0] : change.values();
    int[] typeOids =
        isDelete
            ? new int[0]
            : images.codeTypes(mix(mix(0, -result.key().tableId()), VALUES), image);
    int columnCount = typeOids.length;
    long mask =
        codeMask(mix(mix(context, MASK), columnCount), change.unchangedColumns(), columnCount);
    if (isDelete) {
      return result.withUnchangedColumns(mask);
    }
    byte[] previous = slot < 0 ? null : recentRows.findImage(slot, columnCount);
    byte[] values =
        images.codeImage(
            image,
            typeOids,
            mask,
            new ImageModel.Hints(valuesContext, mix(0, mask), result.stamp(), previous));
    if (slot >= 0) {
      recentRows.recordImage(
          slot, previous == null ? values : ColumnMask.fillColumns(values, previous, mask));
    }
    return result.withValues(result.schemaVersionId(), values).withUnchangedColumns(mask);
  }

  private long codeMask(int context, long mask, int columnCount) {
    int bitCount = Math.min(Long.SIZE, columnCount);
    long low = numbers.codeSymbol(context, mask, bitCount);
    return bitCount == Long.SIZE
        ? low
        : low | (numbers.codeRecent(mix(context, -1), mask >>> bitCount) << bitCount);
  }
}
