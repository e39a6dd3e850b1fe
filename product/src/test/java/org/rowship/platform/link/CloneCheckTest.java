package org.rowship.platform.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.platform.link.TestOffice.takeEvent;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.MembershipState;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeRow;
import org.rowship.core.topology.Revocations;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;

/** All agents have the same priority. */
class CloneCheckTest implements CloneHandler {
  private static final Office HEAD = new Office(1, "head", 0, "head:1", false);
  private static final Office HUB = new Office(2, "hub", 1, "hub:1", false);
  private static final int DEPOT_ID = 3;

  private final BlockingQueue<Integer> refusals = new LinkedBlockingQueue<>();
  private final MembershipState membership =
      new MembershipState(DEPOT_ID, createTopology(HUB), MembershipState.Saved.EMPTY);
  private final LinkRegistry registry =
      new LinkRegistry(
          DEPOT_ID,
          membership,
          link -> {
            throw new AssertionError("expected no open link");
          });

  @Override
  public long priority() {
    return 0;
  }

  @Override
  public CompletableFuture<Long> requestPriority(int peerId) {
    throw new AssertionError("expected no peer of format 3");
  }

  @Override
  public void onRefusal(int parentId) {
    refusals.add(parentId);
  }

  @BeforeEach
  void setHandler() {
    registry.getCloneCheck().setHandler(this);
  }

  @Test
  void agentIgnoresItsOwnAnswerAtAFallbackThatHasBecomeItsParent() {
    registry.establishConnection(createAttempt(HEAD));
    membership.setStoredRows(
        createTopology(HEAD).offices().stream()
            .map(office -> new OfficeRow(office, 1L << 48, 1, false))
            .toList(),
        VersionVector.EMPTY,
        peerId -> VersionVector.EMPTY);
    assertThat(membership.get().getParentId(DEPOT_ID)).isEqualTo(HEAD.id());

    createAttempt(HEAD).closeNow(CloseReason.ofClone(0, registry.getCloneCheck().getRunId()));
    createAttempt(HEAD).closeNow(CloseReason.ofClone(0, CloseReason.UNKNOWN_RUN_ID));
    assertThat(refusals).isEmpty();
  }

  @Test
  void agentThatHasHadALinkHaltsForAnotherRunId() {
    registry.establishConnection(createAttempt(HUB));
    createAttempt(HUB).closeNow(CloseReason.ofClone(0, registry.getCloneCheck().getRunId() + 2));
    assertThat(refusals).containsExactly(HUB.id());
  }

  @Test
  void parentOfFormat4HaltsAnAgentThatHasHadNoConnectionToIt() {
    registry.establishConnection(createAttempt(HEAD));
    createAttempt(HUB).closeNow(CloseReason.ofClone(0, CloseReason.UNKNOWN_RUN_ID));
    assertThat(refusals).containsExactly(HUB.id());
  }

  @Test
  void refusalNamesTheRunIdOfTheConnectedAgent(@TempDir Path directory) throws Exception {
    try (TestNetwork network = new TestNetwork(directory)) {
      network.startOffice(HEAD.id()).manager.setCloneHandler(this);
      TestOffice original = network.startOffice(DEPOT_ID);
      original.manager.setCloneHandler(this);
      takeEvent(original.links);
      TestOffice clone = network.startOffice(DEPOT_ID);
      clone.manager.setCloneHandler(this);
      assertThat(takeEvent(refusals)).isEqualTo(HEAD.id());
      assertThat(clone.manager.getLastCloseReason(HEAD.id()).runId())
          .isNotEqualTo(CloseReason.UNKNOWN_RUN_ID);
    }
  }

  @Test
  void revocationsOfFormat4HaveNoRunId() {
    assertThat(Frames.decodeRunId(Json.encode(Revocations.EMPTY)))
        .isEqualTo(CloseReason.UNKNOWN_RUN_ID);
  }

  @Test
  void pongToAnEarlierPingProvesNothingToALaterAttempt() {
    RouteFrames frames = new RouteFrames(ByteBuf::release);
    CompletableFuture<Long> first = frames.requestPriority();
    CompletableFuture<Long> second = frames.requestPriority();
    frames.tryReadFrame(Frames.PONG, Unpooled.copyLong(1));
    assertThat(first).isCompletedWithValue(1L);
    assertThat(second).isNotDone();
    frames.tryReadFrame(Frames.PONG, Unpooled.copyLong(2));
    assertThat(second).isCompletedWithValue(2L);
  }

  private Connection createAttempt(Office peer) {
    return new Connection(new EmbeddedChannel(), peer.id(), registry, 0);
  }

  private static Topology createTopology(Office parent) {
    return new Topology(
        List.of(HEAD, HUB, new Office(DEPOT_ID, "depot", parent.id(), null, false)));
  }
}
