package org.rowship.core.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.core.token.TokenSimulation.HEAD_ID;
import static org.rowship.core.token.TokenSimulation.KEYS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.core.change.RowKey;

/** An office requests a token while one of its channels is blocked. */
class LaggingRequesterTest {
  private static final int LAGGING_ID = 6;
  private static final int FIRST_ID = 4;
  private static final int SECOND_ID = 5;
  private static final RowKey KEY = KEYS.get(0);

  private final TokenSimulation simulation = new TokenSimulation(1, Defect.NONE);
  private final SimulatedOffice lagging = simulation.getOffice(LAGGING_ID);

  @Test
  void othersPassAnOfficeThatIsBehindInTheManagersChannel() {
    lagging.blockedChannels.add(HEAD_ID);
    checkOthersPassLaggingOffice();
  }

  @Test
  void othersPassAnOfficeThatLacksAnEarlierHoldersTransaction() {
    lagging.blockedChannels.add(FIRST_ID);
    checkOthersPassLaggingOffice();
  }

  @Test
  void othersPassAnOfficeWhoseChangesTheManagerCannotApply() {
    createOutgoingBacklog();
    checkOthersPassLaggingOffice();
  }

  @Test
  void officeWithAnOutgoingBacklogGetsATokenThatHasStoppedMoving() {
    createOutgoingBacklog();
    acquireToken(FIRST_ID, KEY);
    runFor(1000);
    simulation.runUntil(
        "no grant", GrantAdmission.CONTENTION_MILLIS, startCall(LAGGING_ID, KEY)::isGranted);
  }

  @Test
  void laggingOfficeIsGrantedATokenThatHasNotMoved() {
    lagging.blockedChannels.add(HEAD_ID);
    acquireToken(FIRST_ID, KEYS.get(1));
    runFor(2000);
    startCall(LAGGING_ID, KEY);
    simulation.runUntil("no grant", 100, () -> getHolderId() == LAGGING_ID);
  }

  @Test
  void laggingOfficeIsGrantedATokenThatHasStoppedMoving() {
    lagging.blockedChannels.add(HEAD_ID);
    acquireToken(FIRST_ID, KEY);
    runFor(2000);
    startCall(LAGGING_ID, KEY);
    simulation.runUntil(
        "no grant", GrantAdmission.MAX_TRANSFER_AGE_MILLIS, () -> getHolderId() == LAGGING_ID);
  }

  @Test
  void transferAfterARequestDoesNotRaiseItsBarrier() {
    lagging.blockedChannels.add(HEAD_ID);
    acquireToken(FIRST_ID, KEY);
    runFor(2000);
    startCall(LAGGING_ID, KEY);
    runFor(100);
    lagging.pausedUntilMillis = simulation.nowMillis + 1500;
    long changeCount = simulation.getOffice(HEAD_ID).disk.applied.filterOffice(HEAD_ID).getCount();
    acquireToken(SECOND_ID, KEY);
    runFor(1100);
    assertThat(getHolderId()).isEqualTo(SECOND_ID);
    simulation
        .getOffice(HEAD_ID)
        .node
        .receiveMessages(
            LAGGING_ID, List.of(new TokenMessage.Progress(changeCount)), simulation.nowMillis);
    simulation.runUntil("no grant", 200, () -> getHolderId() == LAGGING_ID);
  }

  private void createOutgoingBacklog() {
    simulation.getOffice(HEAD_ID).blockedChannels.add(LAGGING_ID);
    assertThat(lagging.writeRow(KEYS.get(2))).isTrue();
    runFor(500);
  }

  private void checkOthersPassLaggingOffice() {
    acquireToken(FIRST_ID, KEY);
    acquireToken(SECOND_ID, KEY);
    runFor(2000);
    SimulatedOffice.Call call = startCall(LAGGING_ID, KEY);
    for (int officeId : List.of(FIRST_ID, HEAD_ID, SECOND_ID)) {
      runFor(2000);
      acquireToken(officeId, KEY);
    }
    assertThat(call.isGranted()).isFalse();
    simulation.offices.forEach(office -> office.blockedChannels.clear());
    simulation.runUntil("the office gets no token after its catch-up", 1000, call::isGranted);
    simulation.healAndCheck();
  }

  private void acquireToken(int officeId, RowKey key) {
    simulation.runUntil(
        "office " + officeId + " gets no token", 1000, startCall(officeId, key)::isGranted);
    runFor(100);
  }

  private SimulatedOffice.Call startCall(int officeId, RowKey key) {
    return simulation.startCall(simulation.getOffice(officeId), List.of(key), Integer.MAX_VALUE);
  }

  private int getHolderId() {
    return simulation.getOffice(HEAD_ID).readToken(KEY).holderId();
  }

  private void runFor(int millis) {
    long endMillis = simulation.nowMillis + millis;
    simulation.runUntil("the clock stopped", millis, () -> simulation.nowMillis >= endMillis);
  }
}
