package org.rowship.core.segment;

import java.util.HashMap;
import java.util.Map;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;

/**
 * How far one reader has read the log: {@code versionVector} covers each channel up to its
 * position.
 */
public record Mark(Map<Integer, ChannelPosition> positions, VersionVector versionVector) {
  public static final Mark START = new Mark(Map.of(), VersionVector.EMPTY);

  private static final int MAX_EXTRA_ORIGIN_COUNT = 64;

  /**
   * Returns the part of the version vector that is stored apart and rarely rewritten, so that the
   * rest has about one origin for each channel. That is {@code previousBase} if it still serves.
   */
  public VersionVector chooseBase(VersionVector previousBase) {
    return versionVector.containsAll(previousBase)
            && versionVector.subtract(previousBase).getOriginCount()
                <= versionVector.countByOffice().size() + MAX_EXTRA_ORIGIN_COUNT
        ? previousBase
        : versionVector;
  }

  public Mark withVersionVector(VersionVector newVersionVector) {
    return new Mark(positions, newVersionVector);
  }

  public ChannelPosition getPosition(int channel) {
    return positions.getOrDefault(channel, ChannelPosition.START);
  }

  /** Returns where to resume for a peer that states {@code stated}, which a restore can shrink. */
  public Mark getResumePoint(VersionVector stated) {
    Map<Integer, ChannelPosition> valid = new HashMap<>(positions);
    valid.keySet().removeIf(channel -> !stated.containsAll(versionVector.filterOffice(channel)));
    return new Mark(valid, stated);
  }

  /** Returns the totals of the changes between this mark and {@code channelEnds}. */
  public ChannelPosition getBacklog(Map<Integer, ChannelPosition> channelEnds) {
    long rowCount = 0;
    long byteCount = 0;
    for (Map.Entry<Integer, ChannelPosition> end : channelEnds.entrySet()) {
      rowCount += Math.max(0, end.getValue().rowTotal() - getPosition(end.getKey()).rowTotal());
      byteCount += Math.max(0, end.getValue().byteTotal() - getPosition(end.getKey()).byteTotal());
    }
    return new ChannelPosition(0, rowCount, byteCount);
  }

  public byte[] encode() {
    Encoder output = new Encoder().writeUnsigned(positions.size());
    positions.forEach(
        (channel, point) ->
            output
                .writeUnsigned(channel)
                .writeUnsigned(point.position())
                .writeUnsigned(point.rowTotal())
                .writeUnsigned(point.byteTotal()));
    return output.writeVersionVector(versionVector).toByteArray();
  }

  public static Mark decode(byte[] bytes) {
    Decoder input = new Decoder(bytes);
    Map<Integer, ChannelPosition> positions = new HashMap<>();
    for (int count = input.readCount("a channel count"); count > 0; count--) {
      positions.put(
          input.readInt("a channel", Office.MAX_ID),
          new ChannelPosition(input.readUnsigned(), input.readUnsigned(), input.readUnsigned()));
    }
    return new Mark(positions, input.readVersionVector());
  }
}
