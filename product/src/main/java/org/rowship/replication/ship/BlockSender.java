package org.rowship.replication.ship;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.delta.BlockChunks;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.TransactionProgress;

/** Sends the chunked payloads of segments over a thin link, as {@link BlockChunks} describes. */
final class BlockSender {
  private final LocalOffice local;
  private final FrameWriter frames;
  private final Peer peer;
  private final long peerOrigin;
  private final int chunkBytes;

  /** What the peer has of each incomplete payload. The {@link Shipper} adds the unaligned ones. */
  private final Map<Long, Integer> sentChunkCounts;

  private final Map<Integer, Transfer> transfersByChannel = new HashMap<>();

  /**
   * A transfer that has not sent its segment. Only such a one is resumed, so the peer logs at most
   * one content under each ID, even if it is restored in between.
   */
  record OpenTransfer(long originalId, long alignedId) {}

  private static final class Transfer {
    final long alignedId;
    final ChunkReader reader;
    int chunkIndex;

    /** The rest of a block that is sent as it is: these bytes, and then the unread ones. */
    ByteBuffer readBytes = ByteBuffer.allocate(0);

    int unreadByteCount;

    Transfer(long alignedId, ChunkReader reader) {
      this.alignedId = alignedId;
      this.reader = reader;
    }
  }

  BlockSender(
      LocalOffice local,
      FrameWriter frames,
      Peer peer,
      long peerOrigin,
      Map<Long, Integer> sentChunkCounts) {
    this.local = local;
    this.frames = frames;
    this.peer = peer;
    this.peerOrigin = peerOrigin;
    this.sentChunkCounts = sentChunkCounts;
    chunkBytes = local.deltas().getChunkBytes();
  }

  /** Returns whether to align the payload. A transfer that has begun so also ends so. */
  boolean isAligned(int channel, ChunkedPayload payload) {
    return findOpenTransfer(channel, payload) != null
        || (frames.isThinLink()
            && BlockChunks.isWorthRestarting(
                payload, sentChunkCounts.getOrDefault(payload.id(), 0)));
  }

  /**
   * Sends or skips one block or one chunk. After the last, it returns the segment that the caller
   * must send in place of {@code segment}.
   */
  @Nullable Segment sendNext(Segment segment) throws SQLException {
    ChunkedPayload payload = requireNonNull(segment.chunkedPayload());
    int channel = segment.getChannel();
    OpenTransfer open = findOpenTransfer(channel, payload);
    if (open == null) {
      open =
          new OpenTransfer(
              payload.id(),
              BlockChunks.createAlignedId(
                  payload, local.origin(), peerOrigin, local.ticker().read()));
      peer.openTransfers.put(channel, open);
    }
    long alignedId = open.alignedId;
    Transfer transfer = transfersByChannel.get(channel);
    if (transfer == null || transfer.alignedId != alignedId) {
      transfer = new Transfer(alignedId, new ChunkReader(local.log().getStore(), payload));
      transfersByChannel.put(channel, transfer);
    }
    int sentCount = sentChunkCounts.getOrDefault(alignedId, 0);
    if (transfer.readBytes.hasRemaining() || transfer.unreadByteCount > 0) {
      sendChunk(transfer, sentCount);
    } else if (!transfer.reader.hasNextBlock()) {
      transfersByChannel.remove(channel);
      peer.openTransfers.remove(channel);
      sentChunkCounts.remove(alignedId);
      peer.largeTransactions.remove(channel);
      return segment.withPayload(
          new ChunkedPayload(alignedId, transfer.chunkIndex, payload.byteCount()));
    } else {
      startBlock(transfer, segment.origin(), sentCount);
    }
    sentChunkCounts.put(alignedId, Math.max(sentCount, transfer.chunkIndex));
    long sentRows =
        segment.rowCount() * transfer.reader.getPosition().chunkIndex() / payload.chunkCount();
    peer.largeTransactions.put(
        channel, new TransactionProgress(channel, segment.rowCount(), sentRows));
    return null;
  }

  private void startBlock(Transfer transfer, long origin, int sentCount) throws SQLException {
    int length = transfer.reader.readBlockLength();
    byte[] block = new byte[0];
    if (transfer.chunkIndex >= sentCount
        && frames.isThinLink()
        && length <= BlockChunks.getMaxBlockBytes(frames.getLinkBytesPerSecond())) {
      block = transfer.reader.readBytes(length);
      Segment wrapped = BlockChunks.wrapBlock(origin, block);
      if (wrapped != null) {
        int chunkCount = BlockChunks.countChunks(length, chunkBytes);
        frames.writeBlock(transfer.alignedId, transfer.chunkIndex, chunkCount, wrapped);
        transfer.chunkIndex += chunkCount;
        return;
      }
    }
    transfer.readBytes = ByteBuffer.wrap(Bytes.concat(Ints.toByteArray(length), block));
    transfer.unreadByteCount = length - block.length;
    sendChunk(transfer, sentCount);
  }

  private void sendChunk(Transfer transfer, int sentCount) throws SQLException {
    byte[] prefix = new byte[Math.min(chunkBytes, transfer.readBytes.remaining())];
    transfer.readBytes.get(prefix);
    byte[] rest =
        transfer.reader.readBytes(Math.min(chunkBytes - prefix.length, transfer.unreadByteCount));
    transfer.unreadByteCount -= rest.length;
    if (transfer.chunkIndex >= sentCount) {
      frames.write(
          new Message.Chunk(transfer.alignedId, transfer.chunkIndex, Bytes.concat(prefix, rest)));
    }
    transfer.chunkIndex++;
  }

  private @Nullable OpenTransfer findOpenTransfer(int channel, ChunkedPayload payload) {
    OpenTransfer open = peer.openTransfers.get(channel);
    return open != null
            && open.originalId == payload.id()
            && sentChunkCounts.containsKey(open.alignedId)
        ? open
        : null;
  }
}
