package org.rowship.core.codec;

import static org.rowship.core.change.RowImage.COLUMN_HEADER_BYTES;
import static org.rowship.core.change.RowImage.FIRST_COLUMN_OFFSET;

import java.util.Arrays;
import java.util.List;
import org.rowship.core.change.RowImage;

/**
 * Row images of one schema version, encoded by column: all type OIDs and lengths, then all values.
 * A column of short values is written as the first byte of each value, then the second and so on,
 * which brings the constant high bytes of numbers together for the compressor.
 */
final class ImageColumns {
  private static final int MAX_TRANSPOSED_LENGTH = 16;
  static final int MAX_COLUMN_COUNT = 1664;

  private final byte[] buffer;
  private final int imageCount;
  private final int[] typeOids;

  /** For each column, the offset of its lengths in {@code buffer}. */
  private final int[] lengthOffsets;

  private final int valueOffset;
  private final long valueByteCount;

  /** Validates and consumes the images. Refuses more than {@code maxCellCount} values in total. */
  ImageColumns(int imageCount, int maxCellCount, Decoder input) {
    this.imageCount = imageCount;
    buffer = input.getBuffer();
    int columnCount =
        imageCount == 0
            ? 0
            : input.readInt(
                "a column count", Math.min(MAX_COLUMN_COUNT, maxCellCount / imageCount));
    typeOids = new int[columnCount];
    lengthOffsets = new int[columnCount];
    long byteCount = 0;
    for (int column = 0; column < columnCount; column++) {
      typeOids[column] = input.readInt("a type OID", Integer.MAX_VALUE);
      lengthOffsets[column] = input.skip(0);
      byteCount += sumLengths(imageCount, input);
    }
    valueByteCount = byteCount;
    valueOffset = input.skip(byteCount);
  }

  static void encode(List<byte[]> imageList, Encoder output) {
    if (imageList.isEmpty()) {
      return;
    }
    byte[][] images = imageList.toArray(new byte[0][]);
    int[][] lengths = new int[RowImage.getColumnCount(images[0])][images.length];
    for (byte[] image : images) {
      if (RowImage.getColumnCount(image) != lengths.length) {
        throw new MalformedDataException(
            "rows of one schema version have %d and %d columns"
                .formatted(lengths.length, RowImage.getColumnCount(image)));
      }
    }
    int[] offsets = createOffsets(images.length);
    output.writeUnsigned(lengths.length);
    for (int[] columnLengths : lengths) {
      output.writeUnsigned(RowImage.getTypeOid(images[0], offsets[0]));
      writeLengths(images, offsets, columnLengths, output);
    }
    offsets = createOffsets(images.length);
    for (int[] columnLengths : lengths) {
      writeValues(images, offsets, columnLengths, output);
    }
  }

  int getCellCount() {
    return imageCount * typeOids.length;
  }

  /** Returns the total length of {@link #createImages()}. */
  long getImageBytes() {
    return (long) imageCount * getHeaderBytes() + valueByteCount;
  }

  byte[][] createImages() {
    int[] valueSizes = new int[imageCount];
    int[][] lengths = readAllLengths(valueSizes);
    byte[][] images = new byte[imageCount][];
    for (int row = 0; row < imageCount; row++) {
      images[row] = new byte[getHeaderBytes() + valueSizes[row]];
    }
    fillImages(lengths, images, new int[imageCount]);
    return images;
  }

  /** Consecutive images, with the offset of each and of their end. */
  record Packed(byte[] bytes, int[] offsets) {
    byte[] copyImage(int row) {
      return Arrays.copyOfRange(bytes, offsets[row], offsets[row + 1]);
    }
  }

  Packed packImages() {
    int[] valueSizes = new int[imageCount];
    int[][] lengths = readAllLengths(valueSizes);
    int[] offsets = new int[imageCount + 1];
    for (int row = 0; row < imageCount; row++) {
      offsets[row + 1] = offsets[row] + getHeaderBytes() + valueSizes[row];
    }
    byte[] bytes = new byte[offsets[imageCount]];
    byte[][] targets = new byte[imageCount][];
    Arrays.fill(targets, bytes);
    fillImages(lengths, targets, Arrays.copyOf(offsets, imageCount));
    return new Packed(bytes, offsets);
  }

  private int getHeaderBytes() {
    return FIRST_COLUMN_OFFSET + typeOids.length * COLUMN_HEADER_BYTES;
  }

  /** Returns the lengths by column, and adds them to {@code valueSizes}. */
  private int[][] readAllLengths(int[] valueSizes) {
    int[][] lengths = new int[typeOids.length][];
    for (int column = 0; column < lengths.length; column++) {
      lengths[column] = readLengths(new Decoder(buffer, lengthOffsets[column]), valueSizes);
    }
    return lengths;
  }

  /** Writes each image to its array of {@code targets}, and advances its offset. */
  private void fillImages(int[][] lengths, byte[][] targets, int[] offsets) {
    for (int row = 0; row < imageCount; row++) {
      RowImage.setColumnCount(targets[row], offsets[row], typeOids.length);
      offsets[row] += FIRST_COLUMN_OFFSET;
    }
    int position = valueOffset;
    for (int column = 0; column < lengths.length; column++) {
      position = readValues(position, typeOids[column], lengths[column], targets, offsets);
    }
  }

  private static int readLength(Decoder input) {
    return input.readInt("a value length", BlockCodec.MAX_BLOCK_BYTES) - 1;
  }

  private static long sumLengths(int count, Decoder input) {
    long sum = 0;
    for (int row = 0; row < count; row++) {
      sum += Math.max(0, readLength(input));
    }
    return sum;
  }

  /** Returns the lengths of one column, and adds them to {@code valueSizes}. */
  private static int[] readLengths(Decoder input, int[] valueSizes) {
    int[] lengths = new int[valueSizes.length];
    for (int row = 0; row < lengths.length; row++) {
      lengths[row] = readLength(input);
      valueSizes[row] += Math.max(0, lengths[row]);
    }
    return lengths;
  }

  /** Writes and fills the {@code lengths} of the column at {@code offsets}, and advances those. */
  private static void writeLengths(byte[][] images, int[] offsets, int[] lengths, Encoder output) {
    for (int row = 0; row < images.length; row++) {
      lengths[row] = RowImage.getLength(images[row], offsets[row]);
      output.writeUnsigned(lengths[row] + 1L);
      offsets[row] += COLUMN_HEADER_BYTES + Math.max(0, lengths[row]);
    }
  }

  /** Copies the column at {@code start} to the images, and returns its end in the buffer. */
  private int readValues(int start, int typeOid, int[] lengths, byte[][] images, int[] offsets) {
    int[] planes = findPlaneOffsets(start, lengths);
    int position = start;
    for (int row = 0; row < images.length; row++) {
      byte[] image = images[row];
      int offset = offsets[row] + COLUMN_HEADER_BYTES;
      int length = Math.max(0, lengths[row]);
      RowImage.setColumnHeader(image, offsets[row], typeOid, lengths[row]);
      if (planes.length == 0) {
        System.arraycopy(buffer, position, image, offset, length);
      } else {
        for (int index = 0; index < length; index++) {
          image[offset + index] = buffer[planes[index]++];
        }
      }
      position += length;
      offsets[row] = offset + length;
    }
    return position;
  }

  private static void writeValues(byte[][] images, int[] offsets, int[] lengths, Encoder output) {
    int[] planes = findPlaneOffsets(output.getSize(), lengths);
    int byteCount = 0;
    for (int length : lengths) {
      byteCount = Math.addExact(byteCount, Math.max(0, length));
    }
    int position = output.reserve(byteCount);
    byte[] target = output.getBuffer();
    for (int row = 0; row < images.length; row++) {
      byte[] image = images[row];
      int offset = offsets[row] + COLUMN_HEADER_BYTES;
      int length = Math.max(0, lengths[row]);
      if (planes.length == 0) {
        System.arraycopy(image, offset, target, position, length);
      } else {
        for (int index = 0; index < length; index++) {
          target[planes[index]++] = image[offset + index];
        }
      }
      position += length;
      offsets[row] = offset + length;
    }
  }

  /**
   * Returns the offset of the values' first bytes, of their second bytes and so on, for a column
   * that begins at {@code start}. The result is empty if the column is not transposed.
   */
  private static int[] findPlaneOffsets(int start, int[] lengths) {
    int[] countsByLength = new int[MAX_TRANSPOSED_LENGTH + 1];
    for (int length : lengths) {
      if (length > MAX_TRANSPOSED_LENGTH) {
        return new int[0];
      }
      countsByLength[Math.max(0, length)]++;
    }
    int[] planes = new int[MAX_TRANSPOSED_LENGTH];
    planes[0] = start;
    int planeSize = lengths.length;
    for (int index = 1; index < planes.length; index++) {
      planeSize -= countsByLength[index - 1];
      planes[index] = planes[index - 1] + planeSize;
    }
    return planes;
  }

  private static int[] createOffsets(int imageCount) {
    int[] offsets = new int[imageCount];
    Arrays.fill(offsets, FIRST_COLUMN_OFFSET);
    return offsets;
  }
}
