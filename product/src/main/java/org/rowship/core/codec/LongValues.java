package org.rowship.core.codec;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The long values of one message as plain bytes, in one section for each column. The sections are
 * in the order of their first values.
 */
final class LongValues {
  /** Further columns share the last section. */
  private static final int MAX_SECTION_COUNT = 64;

  /** A shorter section does not repay a Huffman table of its own. */
  private static final int MIN_SEPARATE_SECTION_BYTES = 1 << 10;

  private final Map<Integer, Encoder> writtenSections = new LinkedHashMap<>();
  private final Map<Integer, Decoder> readSections = new HashMap<>();
  private final Deque<Decoder> unreadSections = new ArrayDeque<>();
  private boolean isReading;

  /** Copies {@code length} bytes from {@code bytes}, or into them after {@link #readSections}. */
  void codeValue(int column, byte[] bytes, int offset, int length) {
    if (!isReading) {
      writtenSections
          .computeIfAbsent(getSectionKey(writtenSections, column), unused -> new Encoder())
          .writeRaw(bytes, offset, length);
      return;
    }
    Decoder section =
        readSections.computeIfAbsent(
            getSectionKey(readSections, column), unused -> unreadSections.poll());
    if (section == null) {
      throw new MalformedDataException(
          "a message has " + readSections.size() + " sections of long values, expected more");
    }
    System.arraycopy(section.getBuffer(), section.skip(length), bytes, offset, length);
  }

  void writeSections(Encoder output) {
    output.writeUnsigned(writtenSections.size());
    int remainingCount = writtenSections.size();
    for (Encoder section : writtenSections.values()) {
      output.writeUnsigned(section.getSize()).writeRaw(section.getBuffer(), 0, section.getSize());
      if (isSeparate(section.getSize(), --remainingCount == 0)) {
        output.endSection();
      }
    }
    writtenSections.clear();
  }

  /** Consumes the sections, and returns the ends that {@link #writeSections} has marked. */
  static ImmutableIntArray readSectionEnds(Decoder input) {
    ImmutableIntArray.Builder ends = ImmutableIntArray.builder();
    for (int count = input.readInt("a section count", MAX_SECTION_COUNT); count > 0; count--) {
      int size = input.readCount("a byte count");
      int end = input.skip(size) + size;
      if (isSeparate(size, count == 1)) {
        ends.add(end);
      }
    }
    return ends.build();
  }

  private static boolean isSeparate(int sectionSize, boolean isLast) {
    return isLast || sectionSize >= MIN_SEPARATE_SECTION_BYTES;
  }

  void readSections(Decoder input) {
    isReading = true;
    for (int count = input.readInt("a section count", MAX_SECTION_COUNT); count > 0; count--) {
      unreadSections.add(new Decoder(input.readBytes()));
    }
  }

  /** Throws if the changes have not used all bytes of the sections. */
  void finishReading() {
    if (!unreadSections.isEmpty()
        || readSections.values().stream().anyMatch(Decoder::hasRemaining)) {
      throw new MalformedDataException("a message has long values that no change uses");
    }
    readSections.clear();
  }

  private static int getSectionKey(Map<Integer, ?> sections, int column) {
    return sections.size() < MAX_SECTION_COUNT - 1 || sections.containsKey(column) ? column : 0;
  }
}
