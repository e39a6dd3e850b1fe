package org.rowship.cluster.proxy;

import com.google.common.collect.Maps;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.Json;

/**
 * The process that simulates a local cluster's links. Each office dials through a SOCKS5 port of
 * its own, so the link stays the office's when it moves to another parent.
 */
public final class LinkProxy implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  /** How soon the cut of a subtree follows a move or a new fallback. */
  private static final long REFRESH_INTERVAL_MS = 250;

  private final Path file;
  private final Function<ProxyConfig, Topology> topologyReader;
  private final EventLoopGroup controlLoop = createEventLoops(1);
  private final EventLoopGroup linkLoops =
      createEventLoops(Math.max(1, Runtime.getRuntime().availableProcessors() / 4));
  private final Map<String, SimulatedLink> links = new LinkedHashMap<>();
  private final Set<Integer> allowedPorts = ConcurrentHashMap.newKeySet();

  private ProxyConfig config;

  LinkProxy(Path file, Function<ProxyConfig, Topology> topologyReader) throws IOException {
    this.file = file;
    this.topologyReader = topologyReader;
    config = LinkControl.readConfig(file);
    reloadConfig();
    new ServerBootstrap()
        .group(controlLoop)
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) throws IOException {
                byte[] reply = Json.MAPPER.writeValueAsBytes(reloadConfig());
                channel
                    .writeAndFlush(Unpooled.wrappedBuffer(reply))
                    .addListener(ChannelFutureListener.CLOSE);
              }
            })
        .bind(HOST, config.controlPort())
        .syncUninterruptibly();
    var unused =
        controlLoop.scheduleWithFixedDelay(
            this::refreshSubtreeCuts, 0, REFRESH_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Takes the paths of the {@link LinkControl} file and of the network file. */
  public static void main(String[] arguments) throws InterruptedException {
    try (LinkProxy proxy =
        new LinkProxy(
            Path.of(arguments[0]), new TopologyFiles(Path.of(arguments[1]))::readTopology)) {
      proxy.controlLoop.terminationFuture().await();
    } catch (IOException e) {
      System.err.println("the link proxy cannot start: " + e);
      System.exit(1);
    }
  }

  @Override
  public void close() {
    controlLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    linkLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private synchronized Map<String, LinkTraffic> reloadConfig() throws IOException {
    config = LinkControl.readConfig(file);
    config.links().values().forEach(entry -> allowedPorts.add(entry.listenPort()));
    config
        .links()
        .forEach(
            (name, entry) ->
                links.computeIfAbsent(
                    name,
                    unused ->
                        new SimulatedLink(
                            linkLoops.next(), entry, HOST, Set.of(HOST), allowedPorts)));
    applyConditions();
    return new LinkedHashMap<>(Maps.transformValues(links, SimulatedLink::getTraffic));
  }

  private synchronized void refreshSubtreeCuts() {
    if (config.hasCutOffice()) {
      applyConditions();
    }
  }

  private void applyConditions() {
    Topology topology =
        config.hasCutOffice() ? topologyReader.apply(config) : new Topology(List.of());
    links.forEach(
        (name, link) ->
            link.setConditions(
                config.getEntry(name).conditions(), config.getTargetConditions(name, topology)));
  }

  private static EventLoopGroup createEventLoops(int threadCount) {
    return new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
  }
}
