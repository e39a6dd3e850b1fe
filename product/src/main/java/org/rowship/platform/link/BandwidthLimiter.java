package org.rowship.platform.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;

/**
 * Paces encrypted bytes in slices of 5 ms. Netty's traffic shaper delays whole TLS records, which
 * at a low cap are bursts with pauses that the peer takes for an outage.
 */
final class BandwidthLimiter extends ChannelOutboundHandlerAdapter {
  private static final int SLICES_PER_SECOND = 200;
  private static final int MIN_SLICE_BYTES = 256;

  /** Makes up for an event loop that runs late. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final CoalescingBufferQueue queue;
  private final long bytesPerSecond;
  private final int sliceBytes;
  private long nextWriteNanos = System.nanoTime();
  private boolean isFlushScheduled;

  BandwidthLimiter(Channel channel, long bytesPerSecond) {
    this.queue = new CoalescingBufferQueue(channel);
    this.bytesPerSecond = bytesPerSecond;
    long minSliceBytes = Math.min(MIN_SLICE_BYTES, bytesPerSecond);
    this.sliceBytes =
        (int) Math.min(1 << 20, Math.max(minSliceBytes, bytesPerSecond / SLICES_PER_SECOND));
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    queue.add((ByteBuf) message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    long now = System.nanoTime();
    nextWriteNanos = Math.max(nextWriteNanos, now - MAX_CREDIT_NANOS);
    while (!queue.isEmpty() && nextWriteNanos <= now) {
      ChannelPromise promise = context.newPromise();
      ByteBuf slice = queue.remove(sliceBytes, promise);
      nextWriteNanos += TimeUnit.SECONDS.toNanos(slice.readableBytes()) / bytesPerSecond;
      var unused = context.write(slice, promise);
    }
    context.flush();
    if (!queue.isEmpty() && !isFlushScheduled) {
      isFlushScheduled = true;
      Runnable resumeFlush =
          () -> {
            isFlushScheduled = false;
            flush(context);
          };
      var unused =
          context.executor().schedule(resumeFlush, nextWriteNanos - now, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    queue.releaseAndFailAll(new ClosedChannelException());
  }
}
