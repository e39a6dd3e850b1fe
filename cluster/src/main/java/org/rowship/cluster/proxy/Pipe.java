package org.rowship.cluster.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries one direction of one connection. During a cut it delivers nothing, not even the end of
 * the stream. Afterwards it delivers what it holds, as TCP's retransmission would.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel.
final class Pipe extends ChannelInboundHandlerAdapter {
  /** Bytes in transit. An empty buffer is the end of the stream. */
  private record Chunk(ByteBuf bytes, long sentAtNanos) {}

  private final Channel source;
  private final Channel target;
  private final LinkDirection direction;
  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private long bufferedByteCount;
  private @Nullable Future<?> timer;

  private Pipe(Channel source, Channel target, LinkDirection direction) {
    this.source = source;
    this.target = target;
    this.direction = direction;
  }

  static void connectChannels(Channel child, Channel parent, LinkDirection up, LinkDirection down) {
    new Pipe(child, parent, up).start();
    new Pipe(parent, child, down).start();
  }

  private void start() {
    direction.addPipe(this);
    source.pipeline().addLast(this);
    target
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelWritabilityChanged(ChannelHandlerContext context) {
                // The event can fire inside a write, so delivery must not be re-entered.
                context.executor().execute(Pipe.this::rescheduleDelivery);
              }

              @Override
              public void channelInactive(ChannelHandlerContext context) {
                context.executor().execute(Pipe.this::rescheduleDelivery);
                context.fireChannelInactive();
              }
            });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (bytes.isReadable()) {
      enqueueChunk(bytes);
    } else {
      bytes.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    enqueueChunk(Unpooled.EMPTY_BUFFER);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  void rescheduleDelivery() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    deliverChunks();
  }

  private void enqueueChunk(ByteBuf bytes) {
    chunks.add(new Chunk(bytes, System.nanoTime()));
    bufferedByteCount += bytes.readableBytes();
    deliverChunks();
  }

  private void deliverChunks() {
    while (timer == null
        && !chunks.isEmpty()
        && !direction.isCut()
        && (target.isWritable() || !target.isActive())) {
      Chunk chunk = chunks.element();
      int size = Math.min(chunk.bytes().readableBytes(), direction.getLine().getMaxChunkSize());
      long arrivalNanos = direction.getLine().getArrivalNanos(chunk.sentAtNanos(), size);
      long nowNanos = System.nanoTime();
      if (arrivalNanos > nowNanos) {
        timer =
            source
                .eventLoop()
                .schedule(this::rescheduleDelivery, arrivalNanos - nowNanos, TimeUnit.NANOSECONDS);
      } else {
        direction.getLine().recordDelivery(arrivalNanos, nowNanos, size);
        writeChunk(chunk.bytes(), size);
      }
    }
    source.config().setAutoRead(bufferedByteCount < direction.getLine().getBufferLimit());
  }

  private void writeChunk(ByteBuf bytes, int size) {
    if (size == 0) {
      chunks.remove();
      direction.removePipe(this);
      target.writeAndFlush(bytes).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    ByteBuf slice = bytes.readRetainedSlice(size);
    bufferedByteCount -= size;
    if (!bytes.isReadable()) {
      chunks.remove().bytes().release();
    }
    target.writeAndFlush(slice);
  }
}
