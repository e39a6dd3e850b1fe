package org.rowship.platform.link;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.security.cert.X509Certificate;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.rowship.core.topology.CloseReason;

/** The parent's end of an invited office's connection: one request and one response. */
final class EnrolmentChannel extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MAX_REQUEST_BYTES = 4096;

  private final X509Certificate invitation;
  private final EnrolmentHandler handler;
  private boolean hasRequest;

  EnrolmentChannel(X509Certificate invitation, EnrolmentHandler handler) {
    this.invitation = invitation;
    this.handler = handler;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable expireConnection =
        () -> exceptionCaught(context, new TimeoutException("enrolment timed out"));
    var unused =
        context
            .executor()
            .schedule(expireConnection, Connection.HANDSHAKE_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (hasRequest
        || !frame.isReadable()
        || frame.readByte() != Frames.ENROL
        || frame.readableBytes() > MAX_REQUEST_BYTES) {
      throw new IllegalArgumentException(
          "an invitation permits one enrolment request and nothing else");
    }
    hasRequest = true;
    Frames.checkVersion(frame);
    var unused =
        handler
            .handleRequest(invitation, ByteBufUtil.getBytes(frame))
            .thenApply(response -> Frames.encodeFrame(Frames.DATA, response))
            .exceptionally(failure -> encodeFailure(Throwables.getRootCause(failure)))
            .thenAccept(response -> writeLastFrame(context, response));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    writeLastFrame(context, encodeFailure(cause));
  }

  private static ByteBuf encodeFailure(Throwable failure) {
    return Frames.encodeClose(
        CloseReason.ofText(Connection.describeFailure(failure)), /* isTyped= */ false);
  }

  private static void writeLastFrame(ChannelHandlerContext context, ByteBuf frame) {
    var unused = context.writeAndFlush(frame).addListener(ChannelFutureListener.CLOSE);
  }
}
