package org.rowship.core.shipping;

import static org.rowship.core.shipping.MessageTypes.SNAPSHOT_GROWTH;
import static org.rowship.core.shipping.MessageTypes.SNAPSHOT_OFFER;
import static org.rowship.core.shipping.MessageTypes.SNAPSHOT_PREFERENCE;
import static org.rowship.core.shipping.MessageTypes.SNAPSHOT_REQUEST;
import static org.rowship.core.shipping.MessageTypes.SNAPSHOT_START;

import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.Message.SnapshotGrowth;
import org.rowship.core.shipping.Message.SnapshotOffer;
import org.rowship.core.shipping.Message.SnapshotRequest;
import org.rowship.core.shipping.Message.SnapshotStart;

/** The part of {@link MessageCodec} for each {@link Message.SnapshotMessage}. */
final class SnapshotCodec {

  private SnapshotCodec() {}

  static void encode(Message.SnapshotMessage message, Encoder output) {
    if (message instanceof SnapshotOffer offer) {
      output.writeUnsigned(SNAPSHOT_OFFER).writeVersionVector(offer.withheld());
    } else if (message instanceof SnapshotRequest request) {
      output.writeUnsigned(SNAPSHOT_REQUEST).writeVersionVector(request.applied());
    } else if (message instanceof SnapshotStart start) {
      start.header().encode(output.writeUnsigned(SNAPSHOT_START));
    } else if (message instanceof SnapshotGrowth growth) {
      growth.header().encode(output.writeUnsigned(SNAPSHOT_GROWTH));
    } else if (message instanceof Message.SnapshotPreference preference) {
      output.writeUnsigned(SNAPSHOT_PREFERENCE).writeBoolean(preference.observesEachChange());
      output.writeBoolean(preference.canExchange()).writeBoolean(preference.blocksWriters());
    }
  }

  static Message.SnapshotMessage decode(int type, Decoder input) {
    return switch (type) {
      case SNAPSHOT_OFFER -> new SnapshotOffer(input.readVersionVector());
      case SNAPSHOT_REQUEST -> new SnapshotRequest(input.readVersionVector());
      case SNAPSHOT_START -> new SnapshotStart(SnapshotHeader.decode(input));
      case SNAPSHOT_GROWTH -> new SnapshotGrowth(SnapshotHeader.decode(input));
      case SNAPSHOT_PREFERENCE ->
          new Message.SnapshotPreference(
              input.readBoolean(), input.readBoolean(), input.readBoolean());
      default -> throw new MalformedDataException("unknown message type " + type);
    };
  }
}
