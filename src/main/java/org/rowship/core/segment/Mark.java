package org.rowship.core.segment;

import java.util.HashMap;
import java.util.Map;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.topology.Office;

/** How far one reader has read the log: {@code knowledge} covers each lane up to its position. */
public record Mark(Map<Integer, LanePosition> positions, Knowledge knowledge) {
  public static final Mark START = new Mark(Map.of(), Knowledge.EMPTY);

  private static final int MAX_EXTRA_ORIGIN_COUNT = 64;

  /**
   * Returns the part of the knowledge that is stored apart and rarely rewritten, so that the rest
   * has about one origin for each lane. That is {@code previousBase} if it still serves.
   */
  public Knowledge chooseBase(Knowledge previousBase) {
    return knowledge.containsAll(previousBase)
            && knowledge.subtract(previousBase).getOriginCount()
                <= knowledge.countByOffice().size() + MAX_EXTRA_ORIGIN_COUNT
        ? previousBase
        : knowledge;
  }

  public Mark withKnowledge(Knowledge newKnowledge) {
    return new Mark(positions, newKnowledge);
  }

  public LanePosition getPosition(int lane) {
    return positions.getOrDefault(lane, LanePosition.START);
  }

  /** Returns where to resume for a peer that states {@code stated}, which a restore can shrink. */
  public Mark getResumePoint(Knowledge stated) {
    Map<Integer, LanePosition> valid = new HashMap<>(positions);
    valid.keySet().removeIf(lane -> !stated.containsAll(knowledge.filterOffice(lane)));
    return new Mark(valid, stated);
  }

  /** Returns the totals of the changes between this mark and {@code laneEnds}. */
  public LanePosition getBacklog(Map<Integer, LanePosition> laneEnds) {
    long rowCount = 0;
    long byteCount = 0;
    for (Map.Entry<Integer, LanePosition> end : laneEnds.entrySet()) {
      rowCount += Math.max(0, end.getValue().rowTotal() - getPosition(end.getKey()).rowTotal());
      byteCount += Math.max(0, end.getValue().byteTotal() - getPosition(end.getKey()).byteTotal());
    }
    return new LanePosition(0, rowCount, byteCount);
  }

  public byte[] encode() {
    Encoder output = new Encoder().writeUnsigned(positions.size());
    positions.forEach(
        (lane, point) ->
            output
                .writeUnsigned(lane)
                .writeUnsigned(point.position())
                .writeUnsigned(point.rowTotal())
                .writeUnsigned(point.byteTotal()));
    return output.writeKnowledge(knowledge).toByteArray();
  }

  public static Mark decode(byte[] bytes) {
    Decoder input = new Decoder(bytes);
    Map<Integer, LanePosition> positions = new HashMap<>();
    for (int count = input.readCount("a lane count"); count > 0; count--) {
      positions.put(
          input.readInt("a lane", Office.MAX_ID),
          new LanePosition(input.readUnsigned(), input.readUnsigned(), input.readUnsigned()));
    }
    return new Mark(positions, input.readKnowledge());
  }
}
