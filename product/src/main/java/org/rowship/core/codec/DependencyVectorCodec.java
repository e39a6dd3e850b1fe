package org.rowship.core.codec;

import org.rowship.core.topology.Office;
import org.rowship.core.version.DependencyVector;

/** The stored and wire form of a {@link DependencyVector}. */
public final class DependencyVectorCodec {
  private DependencyVectorCodec() {}

  public static Encoder encode(DependencyVector vector, Encoder output) {
    output.writeUnsigned(vector.getEntryCount());
    for (int index = 0; index < vector.getEntryCount(); index++) {
      output.writeUnsigned(vector.getChannel(index)).writeUnsigned(vector.getCount(index));
    }
    return output;
  }

  public static byte[] encode(DependencyVector vector) {
    return encode(vector, new Encoder()).toByteArray();
  }

  public static DependencyVector decode(Decoder input) {
    int channelCount = input.readCount("dependency vector channels");
    DependencyVector.Builder vector =
        new DependencyVector.Builder(Math.min(channelCount, Office.MAX_ID));
    try {
      for (int index = 0; index < channelCount; index++) {
        vector.add(
            input.readInt("a channel", Office.MAX_ID),
            input.readLong("a dependency vector count", Long.MAX_VALUE));
      }
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid dependency vector", e);
    }
    return vector.build();
  }

  public static DependencyVector decode(byte[] encoded) {
    return decode(new Decoder(encoded));
  }
}
