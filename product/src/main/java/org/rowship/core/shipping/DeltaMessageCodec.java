package org.rowship.core.shipping;

import java.util.ArrayList;
import java.util.List;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;

/** Encodes each {@link Message.DeltaMessage}. */
final class DeltaMessageCodec {
  private DeltaMessageCodec() {}

  static void encode(Message.DeltaMessage message, Encoder output) {
    if (message instanceof Message.DeltaBatch batch) {
      output.writeUnsigned(MessageTypes.DELTA_BATCH).writeBytes(batch.body(), batch.sectionEnds());
    } else if (message instanceof Message.PayloadBlock block) {
      output
          .writeUnsigned(MessageTypes.PAYLOAD_BLOCK)
          .writeUnsigned(block.payloadId())
          .writeUnsigned(block.firstIndex())
          .writeUnsigned(block.chunkCount())
          .writeBytes(block.batch().body(), block.batch().sectionEnds());
    } else if (message instanceof Message.RowRequest request) {
      output
          .writeUnsigned(MessageTypes.ROW_REQUEST)
          .writeUnsigned(request.batchNumber())
          .writeUnsigned(request.indexes().size());
      int nextIndex = 0;
      for (int index : request.indexes()) {
        output.writeUnsigned(index - nextIndex);
        nextIndex = index + 1;
      }
    } else if (message instanceof Message.RowReply reply) {
      output.writeUnsigned(MessageTypes.ROW_REPLY).writeBytes(reply.block());
    } else if (message instanceof Message.ColumnMismatch mismatch) {
      output
          .writeUnsigned(MessageTypes.COLUMN_MISMATCH)
          .writeSigned(mismatch.schemaVersionId())
          .writeSigned(mismatch.columns());
    } else if (message instanceof Message.BatchPreference preference) {
      output
          .writeUnsigned(MessageTypes.BATCH_PREFERENCE)
          .writeBoolean(preference.prefersStandalone());
    }
  }

  static Message decode(int type, Decoder input) {
    return switch (type) {
      case MessageTypes.DELTA_BATCH -> new Message.DeltaBatch(input.readBytes());
      case MessageTypes.PAYLOAD_BLOCK ->
          new Message.PayloadBlock(
              input.readUnsigned(),
              input.readInt("a chunk index", 1 << 30),
              input.readInt("a block's chunk count", 1 << 10),
              new Message.DeltaBatch(input.readBytes()));
      case MessageTypes.ROW_REQUEST ->
          new Message.RowRequest(
              input.readLong("a batch number", Long.MAX_VALUE), readIndexes(input));
      case MessageTypes.ROW_REPLY -> new Message.RowReply(input.readBytes());
      case MessageTypes.BATCH_PREFERENCE -> new Message.BatchPreference(input.readBoolean());
      default -> new Message.ColumnMismatch((int) input.readSigned(), input.readSigned());
    };
  }

  private static List<Integer> readIndexes(Decoder input) {
    List<Integer> indexes = new ArrayList<>();
    int nextIndex = 0;
    for (int count = input.readCount("a requested row count"); count > 0; count--) {
      nextIndex += input.readInt("the distance of a requested row", (1 << 17) - nextIndex);
      indexes.add(nextIndex++);
    }
    return indexes;
  }
}
