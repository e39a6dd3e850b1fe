package org.rowship.core.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.WaitCause.Kind;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** What a caller is told while its token does not move. */
class WaitCauseTest {
  private static final int MANAGER_ID = 1;
  private static final int HOLDER_ID = 2;
  private static final int CALLER_ID = 3;
  private static final RowKey KEY = new RowKey(1, new byte[] {7});

  @Test
  void runningOfficesAreNeverReportedAsSilent() {
    assertThat(collectCauses(CALLER_ID, MANAGER_ID, HOLDER_ID))
        .doesNotContain(Kind.MANAGER_SILENT, Kind.HOLDER_SILENT)
        .endsWith(Kind.LOCKED);
  }

  @Test
  void stoppedOfficeIsReportedWithinASecond() {
    assertThat(collectCauses(CALLER_ID, MANAGER_ID)).endsWith(Kind.HOLDER_SILENT);
    assertThat(collectCauses(CALLER_ID, HOLDER_ID)).endsWith(Kind.MANAGER_SILENT);
  }

  /** Runs the offices for a second, in which no transfer commits, and returns each answer. */
  private static List<Kind> collectCauses(int... runningIds) {
    Map<Integer, TokenNode> nodes =
        Map.of(
            MANAGER_ID, createNode(MANAGER_ID),
            HOLDER_ID, createNode(HOLDER_ID),
            CALLER_ID, createNode(CALLER_ID));
    List<Kind> causes = new ArrayList<>();
    for (long nowMillis = 0; nowMillis < 1000; nowMillis += 10) {
      for (int officeId : runningIds) {
        Map<Long, List<RowKey>> requests =
            officeId == CALLER_ID ? Map.of(1L, List.of(KEY)) : Map.of();
        Token token = new Token(HOLDER_ID, 2, 3, MANAGER_ID, true, officeId == HOLDER_ID);
        Actions actions =
            nodes
                .get(officeId)
                .runStep(
                    new Observation(
                        nowMillis,
                        requests,
                        List.of(),
                        Set.of(),
                        Map.of(KEY, token),
                        false,
                        0,
                        new ManagerChannel(0, Map.of()),
                        VersionVector.EMPTY,
                        VersionVector.EMPTY,
                        Set.of(),
                        Set.of(),
                        Set.of()));
        for (var entry : actions.getMessages().entrySet()) {
          nodes.get(entry.getKey()).receiveMessages(officeId, entry.getValue(), nowMillis);
        }
        actions.getAnswers().forEach(answer -> causes.add(answer.cause().kind()));
      }
    }
    return causes;
  }

  private static TokenNode createNode(int officeId) {
    return new TokenNode((long) officeId << ChangeId.INCARNATION_BITS, MANAGER_ID);
  }
}
