package org.rowship.core.codec;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.Map;
import org.rowship.core.topology.Office;
import org.rowship.core.version.DependencyVector;

/** The stored and wire form of a {@link DependencyVector}. */
public final class DependencyVectorCodec {
  private DependencyVectorCodec() {}

  public static Encoder encode(DependencyVector vector, Encoder output) {
    output.writeUnsigned(vector.countsByChannel().size());
    vector
        .countsByChannel()
        .forEach((channel, count) -> output.writeUnsigned(channel).writeUnsigned(count));
    return output;
  }

  public static byte[] encode(DependencyVector vector) {
    return encode(vector, new Encoder()).toByteArray();
  }

  public static DependencyVector decode(Decoder input) {
    int channelCount = input.readCount("dependency vector channels");
    if (channelCount == 0) {
      return DependencyVector.EMPTY;
    }
    Map<Integer, Long> counts = new HashMap<>();
    for (int index = 0; index < channelCount; index++) {
      counts.put(
          input.readInt("a channel", Office.MAX_ID),
          input.readLong("a dependency vector count", Long.MAX_VALUE));
    }
    return new DependencyVector(ImmutableSortedMap.copyOf(counts));
  }

  public static DependencyVector decode(byte[] encoded) {
    return decode(new Decoder(encoded));
  }
}
