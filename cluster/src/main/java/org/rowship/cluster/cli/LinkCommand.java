package org.rowship.cluster.cli;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.rowship.cluster.proxy.LinkConditions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship cluster link cut}, {@code slow} and {@code heal}. */
@Command(
    name = "link",
    description = "Changes the link between an office and its parent.",
    footer = "  rowship cluster link cut depot-1 --directory /tmp/net")
final class LinkCommand {
  private static final String OFFICE_DESCRIPTION = "The office at the lower end of the link.";

  static final class PeerOption {
    @Option(
        names = "--peer",
        paramLabel = "OTHER",
        description = "Only the connections between OFFICE and OTHER, which counts as its parent.")
    private @Nullable String name;
  }

  @Command(
      name = "cut",
      description = "Drops the link's traffic silently.",
      footer = "  rowship cluster link cut depot-1 --directory /tmp/net")
  void cutLink(
      @Mixin ClusterDirectoryOption directory,
      @Mixin PeerOption peer,
      @Parameters(paramLabel = "OFFICE", description = OFFICE_DESCRIPTION) String officeName,
      @Option(
              names = "--direction",
              paramLabel = "up|down",
              defaultValue = "both",
              description = "Only the traffic to (up) or from (down) the parent. Default: both.")
          LinkConditions.Direction direction)
      throws IOException {
    if (peer.name == null) {
      directory.open().cutLink(officeName, direction);
    } else {
      directory.open().cutLink(officeName, peer.name, direction);
    }
  }

  @Command(
      name = "slow",
      description = "Delays the link's traffic and limits its bandwidth.",
      footer = "  rowship cluster link slow depot-1 --delay-ms 50 --mbit-s 10 --directory /tmp/net")
  void slowLink(
      @Mixin ClusterDirectoryOption directory,
      @Mixin PeerOption peer,
      @Parameters(paramLabel = "OFFICE", description = OFFICE_DESCRIPTION) String officeName,
      @Option(names = "--delay-ms", paramLabel = "N", description = "One-way delay. Default: 0.")
          int delayMs,
      @Option(
              names = "--mbit-s",
              paramLabel = "N",
              description = "Bandwidth in each direction. Default: 0, for no limit.")
          double bandwidthMbitS)
      throws IOException {
    if (peer.name == null) {
      directory.open().slowLink(officeName, delayMs, bandwidthMbitS);
    } else {
      directory.open().slowLink(officeName, peer.name, delayMs, bandwidthMbitS);
    }
  }

  @Command(
      name = "heal",
      description = "Ends a cut and a slowdown.",
      footer = "  rowship cluster link heal depot-1 --directory /tmp/net")
  void healLink(
      @Mixin ClusterDirectoryOption directory,
      @Mixin PeerOption peer,
      @Parameters(paramLabel = "OFFICE", description = OFFICE_DESCRIPTION) String officeName)
      throws IOException {
    if (peer.name == null) {
      directory.open().healLink(officeName);
    } else {
      directory.open().healLink(officeName, peer.name);
    }
  }
}
