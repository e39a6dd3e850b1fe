package org.rowship.core.codec;

import static org.rowship.core.change.RowImage.COLUMN_HEADER_BYTES;
import static org.rowship.core.change.RowImage.FIRST_COLUMN_OFFSET;

import java.util.Arrays;
import java.util.List;
import org.rowship.core.change.RowImage;

/**
 * Encodes row images of one shape by column: all type OIDs and lengths, then all values. A column
 * of short values is written as the first byte of each value, then the second and so on, which
 * brings the constant high bytes of numbers together for the compressor.
 */
final class ImageCodec {
  private static final int MAX_TRANSPOSED_LENGTH = 16;
  private static final int MAX_COLUMN_COUNT = 1664;

  private ImageCodec() {}

  static void encode(List<byte[]> imageList, Encoder output) {
    if (imageList.isEmpty()) {
      return;
    }
    byte[][] images = imageList.toArray(byte[][]::new);
    int[][] lengths = new int[RowImage.getColumnCount(images[0])][images.length];
    int[] offsets = createOffsets(images.length);
    output.writeUnsigned(lengths.length);
    for (int[] columnLengths : lengths) {
      output.writeUnsigned(RowImage.getTypeOid(images[0], offsets[0]));
      for (int row = 0; row < images.length; row++) {
        columnLengths[row] = RowImage.getLength(images[row], offsets[row]);
        output.writeUnsigned(columnLengths[row] + 1L);
      }
      advanceOffsets(offsets, columnLengths);
    }
    offsets = createOffsets(images.length);
    for (int[] columnLengths : lengths) {
      int start = output.reserve(Math.toIntExact(sumLengths(columnLengths)));
      copyValues(images, offsets, columnLengths, output.getBuffer(), start, true);
      advanceOffsets(offsets, columnLengths);
    }
  }

  /** Refuses images with more than {@code maxCellCount} values in total. */
  static byte[][] decode(int imageCount, int maxCellCount, Decoder input) {
    byte[][] images = new byte[imageCount][];
    if (imageCount == 0) {
      return images;
    }
    int columnCount =
        input.readInt("a column count", Math.min(MAX_COLUMN_COUNT, maxCellCount / imageCount));
    int[] typeOids = new int[columnCount];
    int[][] lengths = new int[columnCount][imageCount];
    int[] sizes = createOffsets(imageCount);
    long valueByteCount = 0;
    for (int column = 0; column < columnCount; column++) {
      typeOids[column] = input.readInt("a type OID", Integer.MAX_VALUE);
      for (int row = 0; row < imageCount; row++) {
        lengths[column][row] = input.readInt("a value length", BlockCodec.MAX_BLOCK_BYTES) - 1;
      }
      valueByteCount += sumLengths(lengths[column]);
      advanceOffsets(sizes, lengths[column]);
    }
    int start = input.skip(valueByteCount);
    for (int row = 0; row < imageCount; row++) {
      images[row] = new byte[sizes[row]];
      RowImage.setColumnCount(images[row], columnCount);
    }
    int[] offsets = createOffsets(imageCount);
    for (int column = 0; column < columnCount; column++) {
      for (int row = 0; row < imageCount; row++) {
        RowImage.setColumnHeader(images[row], offsets[row], typeOids[column], lengths[column][row]);
      }
      start = copyValues(images, offsets, lengths[column], input.getBuffer(), start, false);
      advanceOffsets(offsets, lengths[column]);
    }
    return images;
  }

  /** Copies one column between the images and {@code buffer}, and returns its end there. */
  private static int copyValues(
      byte[][] images, int[] offsets, int[] lengths, byte[] buffer, int start, boolean toBuffer) {
    int maxLength = 0;
    for (int length : lengths) {
      maxLength = Math.max(maxLength, length);
    }
    int position = start;
    if (maxLength > MAX_TRANSPOSED_LENGTH) {
      for (int row = 0; row < images.length; row++) {
        int length = Math.max(0, lengths[row]);
        if (toBuffer) {
          System.arraycopy(
              images[row], offsets[row] + COLUMN_HEADER_BYTES, buffer, position, length);
        } else {
          System.arraycopy(
              buffer, position, images[row], offsets[row] + COLUMN_HEADER_BYTES, length);
        }
        position += length;
      }
      return position;
    }
    for (int byteIndex = 0; byteIndex < maxLength; byteIndex++) {
      for (int row = 0; row < images.length; row++) {
        if (byteIndex >= lengths[row]) {
          continue;
        }
        int offset = offsets[row] + COLUMN_HEADER_BYTES + byteIndex;
        if (toBuffer) {
          buffer[position++] = images[row][offset];
        } else {
          images[row][offset] = buffer[position++];
        }
      }
    }
    return position;
  }

  private static int[] createOffsets(int imageCount) {
    int[] offsets = new int[imageCount];
    Arrays.fill(offsets, FIRST_COLUMN_OFFSET);
    return offsets;
  }

  private static void advanceOffsets(int[] offsets, int[] lengths) {
    for (int row = 0; row < offsets.length; row++) {
      offsets[row] += COLUMN_HEADER_BYTES + Math.max(0, lengths[row]);
    }
  }

  private static long sumLengths(int[] lengths) {
    long sum = 0;
    for (int length : lengths) {
      sum += Math.max(0, length);
    }
    return sum;
  }
}
