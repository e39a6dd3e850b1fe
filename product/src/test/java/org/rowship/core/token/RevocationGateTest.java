package org.rowship.core.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** The depot 3 is retired, and only its hub 2 has its last edit. */
class RevocationGateTest {
  private static final VersionVector NONE = VersionVector.EMPTY;
  private static final VersionVector EDIT =
      VersionVector.of(new ChangeId(3L << ChangeId.INCARNATION_BITS, 1));
  private static final long TIMEOUT_NANOS = RevocationGate.ANSWER_TIMEOUT.toNanos();

  private final RevocationGate gate =
      new RevocationGate(
          new Topology(
              List.of(
                  new Office(1, "head", Office.NONE, null, false),
                  new Office(2, "hub", 1, null, false),
                  new Office(3, "depot", 2, null, true))),
          Set.of(3));

  @Test
  void waitsUntilTheReportedEditIsApplied() {
    assertThat(gate.takeDueIds(NONE, 0)).containsExactly(2);
    assertThat(gate.findRevocableIds(Set.of(), NONE, NONE, 0)).isEmpty();
    gate.recordAnswer(2, EDIT);
    assertThat(gate.findRevocableIds(Set.of(), NONE, NONE, TIMEOUT_NANOS)).isEmpty();
    assertThat(gate.findRevocableIds(Set.of(), EDIT, EDIT, 0)).containsExactly(3);
    assertThat(gate.takeDueIds(EDIT, TIMEOUT_NANOS)).isEmpty();
  }

  @Test
  void silentOfficeCountsOnlyWhileItHasALink() {
    gate.takeDueIds(NONE, 0);
    assertThat(gate.findRevocableIds(Set.of(2), NONE, NONE, TIMEOUT_NANOS)).isEmpty();
    assertThat(gate.findRevocableIds(Set.of(), NONE, NONE, TIMEOUT_NANOS)).containsExactly(3);
    assertThat(gate.findRevocableIds(Set.of(), EDIT, NONE, TIMEOUT_NANOS)).isEmpty();
  }

  @Test
  void endsTheWaitIfTheReportingOfficeFailsOrLosesTheEdit() {
    gate.takeDueIds(NONE, 0);
    gate.recordAnswer(2, EDIT);
    assertThat(gate.takeDueIds(NONE, TIMEOUT_NANOS)).containsExactly(2);
    assertThat(gate.findRevocableIds(Set.of(), NONE, NONE, 2 * TIMEOUT_NANOS)).containsExactly(3);
    gate.recordAnswer(2, NONE);
    assertThat(gate.findRevocableIds(Set.of(2), NONE, NONE, 2 * TIMEOUT_NANOS)).containsExactly(3);
  }
}
