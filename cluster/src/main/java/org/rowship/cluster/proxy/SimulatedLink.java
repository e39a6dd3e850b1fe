package org.rowship.cluster.proxy;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.socksx.v5.DefaultSocks5CommandResponse;
import io.netty.handler.codec.socksx.v5.DefaultSocks5InitialResponse;
import io.netty.handler.codec.socksx.v5.Socks5AddressType;
import io.netty.handler.codec.socksx.v5.Socks5AuthMethod;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequest;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5CommandStatus;
import io.netty.handler.codec.socksx.v5.Socks5InitialRequest;
import io.netty.handler.codec.socksx.v5.Socks5InitialRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5ServerEncoder;
import io.netty.util.ReferenceCountUtil;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** One office's SOCKS5 port and the connections through it. All run on one event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel.
final class SimulatedLink {
  /** Small kernel buffers make the sender notice a slow or cut link. */
  private static final int RECEIVE_BUFFER_BYTES = 128 << 10;

  private final EventLoop loop;
  private final Set<String> allowedHosts;
  private final Set<Integer> allowedPorts;
  private final Line upLine = new Line();
  private final Line downLine = new Line();
  private final Map<Integer, Target> targetsByPort = new HashMap<>();
  private LinkConditions conditions = LinkConditions.HEALTHY;
  private Map<Integer, LinkConditions> conditionsByPort = Map.of();

  private record Target(LinkDirection up, LinkDirection down) {}

  /** The clients that dialed during a cut, with their destinations. */
  private final Map<Channel, HostAndPort> waitingClients = new LinkedHashMap<>();

  SimulatedLink(
      EventLoop loop,
      ProxyConfig.Entry entry,
      String listenHost,
      Set<String> allowedHosts,
      Set<Integer> allowedPorts) {
    this.allowedHosts = allowedHosts;
    this.loop = loop;
    this.allowedPorts = allowedPorts;
    setConditions(entry.conditions(), Map.of());
    new ServerBootstrap()
        .group(loop)
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel client) {
                client
                    .pipeline()
                    .addLast(
                        Socks5ServerEncoder.DEFAULT,
                        new Socks5InitialRequestDecoder(),
                        new Socks5CommandRequestDecoder(),
                        new Handshake());
              }
            })
        .bind(listenHost, entry.socksPort())
        .syncUninterruptibly();
  }

  /** {@code newConditionsByPort} adds cuts, or replaces the speed, for single targets. */
  void setConditions(
      LinkConditions newConditions, Map<Integer, LinkConditions> newConditionsByPort) {
    loop.submit(
            () -> {
              conditions = newConditions;
              conditionsByPort = newConditionsByPort;
              upLine.setSpeed(conditions);
              downLine.setSpeed(conditions);
              targetsByPort.forEach(this::applyConditions);
              connectWaitingClients();
            })
        .syncUninterruptibly();
  }

  LinkTraffic getTraffic() {
    return new LinkTraffic(upLine.getDeliveredByteCount(), downLine.getDeliveredByteCount());
  }

  private void applyConditions(int port, Target target) {
    LinkConditions pair =
        conditionsByPort.getOrDefault(port, LinkConditions.HEALTHY).addCuts(conditions);
    target.up().setConditions(pair.upCut(), pair);
    target.down().setConditions(pair.downCut(), pair);
  }

  private Target getTarget(int port) {
    return targetsByPort.computeIfAbsent(
        port,
        unused -> {
          Target target = new Target(new LinkDirection(upLine), new LinkDirection(downLine));
          applyConditions(port, target);
          return target;
        });
  }

  /** A TCP handshake needs both directions. */
  private void connectWaitingClients() {
    Map.copyOf(waitingClients)
        .forEach(
            (client, address) -> {
              Target target = getTarget(address.getPort());
              if (!target.up().isCut() && !target.down().isCut()) {
                waitingClients.remove(client);
                connectClient(client, address, target);
              }
            });
  }

  private void connectClient(Channel client, HostAndPort address, Target target) {
    ChannelFuture connection =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address.getHost(), address.getPort());
    connection.addListener(
        result -> {
          Channel server = connection.channel();
          if (!result.isSuccess() || !client.isActive()) {
            server.close();
            refuseClient(client, Socks5CommandStatus.CONNECTION_REFUSED);
            return;
          }
          sendReply(client, Socks5CommandStatus.SUCCESS);
          client.pipeline().remove(Handshake.class);
          Pipe.connectChannels(client, server, target.up(), target.down());
        });
  }

  private static void refuseClient(Channel client, Socks5CommandStatus status) {
    sendReply(client, status).addListener(ChannelFutureListener.CLOSE);
  }

  private static ChannelFuture sendReply(Channel client, Socks5CommandStatus status) {
    return client.writeAndFlush(new DefaultSocks5CommandResponse(status, Socks5AddressType.IPv4));
  }

  private final class Handshake extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof Socks5InitialRequest request && request.decoderResult().isSuccess()) {
        context.writeAndFlush(new DefaultSocks5InitialResponse(Socks5AuthMethod.NO_AUTH));
      } else if (message instanceof Socks5CommandRequest request
          && allowedHosts.contains(request.dstAddr())
          && allowedPorts.contains(request.dstPort())) {
        waitingClients.put(
            context.channel(), HostAndPort.fromParts(request.dstAddr(), request.dstPort()));
        connectWaitingClients();
      } else {
        ReferenceCountUtil.release(message);
        refuseClient(context.channel(), Socks5CommandStatus.FORBIDDEN);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      waitingClients.remove(context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
