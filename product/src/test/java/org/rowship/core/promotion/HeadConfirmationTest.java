package org.rowship.core.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

class HeadConfirmationTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Office(1, "head", Office.NONE, null, false),
              new Office(2, "hub-1", 1, null, false),
              new Office(3, "hub-2", 1, null, false),
              new Office(4, "depot", 3, null, false)));

  private final HeadConfirmation confirmation = new HeadConfirmation();

  @Test
  void oneChildWithACurrentDiskSuffices() {
    assertThat(confirmation.isConfirmed(TOPOLOGY)).isFalse();
    confirmation.recordAnswer(2, true);
    assertThat(confirmation.isConfirmed(TOPOLOGY)).isTrue();
  }

  @Test
  void depotThatUsesTheHeadOfficeAsItsFallbackSuffices() {
    confirmation.recordAnswer(4, true);
    assertThat(confirmation.isConfirmed(TOPOLOGY)).isTrue();
  }

  @Test
  void invitedChildNeedNotAnswer() {
    confirmation.setInvitedIds(List.of(2));
    assertThat(confirmation.isConfirmed(TOPOLOGY)).isFalse();
    confirmation.recordAnswer(3, false);
    assertThat(confirmation.isConfirmed(TOPOLOGY)).isTrue();
  }

  @Test
  void restoredChildrenMustAllAnswer() {
    confirmation.recordAnswer(3, false);
    assertThat(confirmation.isConfirmed(TOPOLOGY)).isFalse();
    assertThat(confirmation.getAwaitedIds(TOPOLOGY)).containsExactly(2);
    confirmation.recordAnswer(2, false);
    assertThat(confirmation.isConfirmed(TOPOLOGY)).isTrue();
  }
}
