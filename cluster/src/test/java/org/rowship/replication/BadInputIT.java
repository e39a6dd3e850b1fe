package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.codec.Encoder;
import org.rowship.core.route.OfficeState;
import org.rowship.core.route.RouteDelays;
import org.rowship.core.route.RouteTable;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.topology.MembershipState;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Database;
import org.rowship.platform.link.LinkConfig;
import org.rowship.platform.link.LinkListener;
import org.rowship.platform.link.LinkManager;
import org.rowship.platform.link.RouteContext;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A second agent, and a child that sends invalid frames with its own certificate. */
@Timeout(300)
class BadInputIT {
  @RegisterExtension
  static final TestCluster cluster =
      Fixtures.createCluster("head: {id: 1}\ndepot: {id: 2, parent: head}", "");

  private static final long ORIGIN = (2L << 48) + 1;

  private static final Message VALID_SEGMENT =
      new Message.SegmentData(Segment.ofChanges(ORIGIN, CounterSet.of(1), List.of()));

  @Test
  void boundDatabaseRefusesConnectionsAfterARestart() throws Exception {
    Database database =
        OfficeDirectory.open(cluster.getOffice("depot").getDirectory()).getDatabase();
    try (Connection claim = database.connect()) {
      Database bound = database.bindTo(claim);
      bound.connect().close();
      cluster.kill("depot", ProcessKind.DATABASE);
      cluster.start("depot", ProcessKind.DATABASE);
      database.connect().close();
      assertThatThrownBy(bound::connect).hasMessageContaining("may have crashed or restarted");
    }
  }

  /** A new connection is checked before its search_path is set. */
  @Test
  void boundDatabaseCallsNoOperatorOfAUser() throws Exception {
    cluster.execute(
        "depot",
        """
        CREATE FUNCTION raise_error(numeric, int) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RAISE 'called'; END $$;
        CREATE OPERATOR * (LEFTARG = numeric, RIGHTARG = int, FUNCTION = raise_error)
        """);
    Database database =
        OfficeDirectory.open(cluster.getOffice("depot").getDirectory()).getDatabase();
    try (Connection claim = database.connect()) {
      database.bindTo(claim).connect().close();
    } finally {
      cluster.execute("depot", "DROP FUNCTION raise_error CASCADE");
    }
  }

  @Test
  void secondAgentOnOneDatabaseIsRefused() throws Exception {
    Path original = cluster.getOffice("depot").getDirectory();
    Path copy = Files.createDirectory(cluster.getDirectory().resolve("second-agent"));
    Commands.runCommand(
        "cp",
        "-r",
        original + "/tls",
        original + "/network.yaml",
        original + "/office.yaml",
        copy.toString());
    Path settings = copy.resolve("office.yaml");
    // Another admin port leaves the database as all that the two agents share.
    Files.writeString(
        settings,
        Files.readString(settings)
            .replaceAll("(?m)^(admin\\w*: .*:)\\d+", "$1" + PortRange.reservePorts(1)));
    CommandResult.runRowship("run", "--directory", copy.toString())
        .assertFailure("another agent is already running on this database");
    cluster.execute("depot", "INSERT INTO event VALUES (1)");
    Fixtures.waitUntilAppliedInOrder(cluster, "head", 1);
  }

  @Test
  void invalidFramesCloseTheLinkAndChangeNothing() throws Exception {
    cluster.kill("depot", ProcessKind.AGENT);
    Message hello = createHello();
    byte[] wrongVersion = encode(hello, VALID_SEGMENT);
    wrongVersion[1] = 99;
    assertThat(sendFrames(wrongVersion))
        .contains("protocol version 99, expected " + Message.PROTOCOL_VERSION);
    byte[] twoSegments = encode(hello, VALID_SEGMENT, VALID_SEGMENT);
    assertThat(sendFrames(Arrays.copyOf(twoSegments, twoSegments.length - 1)))
        .contains("expected 1 bytes");
    assertThat(sendFrames(encode(VALID_SEGMENT))).contains("expected exactly one hello");
    Segment corrupt = new Segment(ORIGIN, CounterSet.of(2), 1, 50, new byte[] {50, 1, 2, 3}, null);
    assertThat(sendFrames(encode(hello, VALID_SEGMENT, new Message.SegmentData(corrupt))))
        .contains("a block");
    assertThat(sendFrames(encode(hello, VALID_SEGMENT, new Message.Chunk(1, 5, new byte[1]))))
        .contains("has 0 chunks");
    assertThat(sendFrames(encode(hello, VALID_SEGMENT, new Message.Acknowledgement(1000, 0))))
        .contains("acknowledged 1000 frames");

    cluster.start("depot", ProcessKind.AGENT);
    cluster.execute("depot", "INSERT INTO event VALUES (2)");
    Fixtures.waitUntilAppliedInOrder(cluster, "head", 2);
    try (Connection connection = cluster.connectAsAdmin("head")) {
      assertThat(VersionVectorStore.APPLIED.read(connection).asMap()).doesNotContainKey(ORIGIN);
    }
    assertThat(cluster.readAgentLog("head")).doesNotContain("replication stopped");
  }

  /** The frame is well-formed, so it is logged. It blocks its own channel and nothing else. */
  @Test
  void rowThatDoesNotFitItsSchemaVersionBlocksOnlyItsChannel() throws Exception {
    Message hello = createHello();
    cluster.kill("depot", ProcessKind.AGENT);
    SchemaVersion schemaVersion;
    try (Connection connection =
        new Database(cluster.getOffice("head").getServer().getAdminUrl()).connect()) {
      schemaVersion =
          CatalogReader.readCatalog(connection).getTables().stream()
              .filter(table -> table.name().equals("public.item"))
              .findFirst()
              .orElseThrow()
              .schemaVersion();
    }
    ChangeId id = new ChangeId(99L << 48, 1);
    Change change =
        new Change(
            new RowKey(schemaVersion.tableId(), Samples.createImage()),
            schemaVersion.id(),
            Samples.createImage(),
            new Stamp(id, 1, 0, 0, 0),
            ChangeId.NONE);
    Segment segment = Segment.ofChanges(id.origin(), CounterSet.of(1), List.of(change));
    sendFrames(encode(hello, new Message.SegmentData(segment)), encode(hello));
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.readAgentLog("head"))
                .contains("changes of office 99 are kept", "has 0 columns, expected 1"));
    cluster.start("depot", ProcessKind.AGENT);
    cluster.execute("depot", "INSERT INTO event VALUES (3)");
    Fixtures.waitUntilAppliedInOrder(cluster, "head", 3);
  }

  /** Any other origin would be a second copy of the depot, and halt the first. */
  private static Message createHello() throws Exception {
    return new Message.Hello(
        cluster.queryLong("depot", "SELECT rowship.get_origin()"),
        true,
        VersionVector.EMPTY,
        Map.of());
  }

  private static byte[] encode(Message... messages) {
    Encoder frame = new Encoder();
    Arrays.stream(messages).forEach(message -> MessageCodec.encode(message, frame));
    return frame.toByteArray();
  }

  /** Dials the head office as the depot, and returns the reason with which the link is closed. */
  private static String sendFrames(byte[]... frames) throws Exception {
    OfficeDirectory directory = OfficeDirectory.open(cluster.getOffice("depot").getDirectory());
    var proxy = directory.getSettings().socksProxy();
    Topology topology = directory.getNetwork().topology();
    CompletableFuture<String> closed = new CompletableFuture<>();
    LinkListener listener =
        new LinkListener() {
          @Override
          public void onFrame(byte[] received) {}

          @Override
          public void onClose(String reason) {
            closed.complete(reason);
          }
        };
    LinkManager links =
        new LinkManager(
            new LinkConfig(
                2,
                directory.getTlsDirectory(),
                null,
                new InetSocketAddress(proxy.getHost(), proxy.getPort()),
                0),
            new MembershipState(2, topology, MembershipState.Saved.EMPTY),
            new RouteContext(
                new RouteTable(2, () -> topology),
                RouteDelays.DEFAULT,
                () -> new OfficeState(false, true, false, VersionVector.EMPTY)),
            link -> {
              Arrays.stream(frames).forEach(link::send);
              return listener;
            });
    try (links) {
      return closed.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }
}
