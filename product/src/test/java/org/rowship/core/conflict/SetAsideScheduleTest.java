package org.rowship.core.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class SetAsideScheduleTest {
  private static final int SOURCE_ID = 7;

  /** Returns the seconds, up to 200, in which the source is searched. */
  private static List<Integer> listSearchSeconds(
      boolean isHeadOffice, IntPredicate isBlocked, boolean findsRows) {
    SetAsideSchedule schedule = new SetAsideSchedule();
    List<Integer> seconds = new ArrayList<>();
    long blockageId = 0;
    for (int second = 0; second <= 200; second++) {
      long nowNanos = Duration.ofSeconds(second).toNanos();
      blockageId += isBlocked.test(second) ? 0 : 1;
      Map<Integer, Long> blockageIds =
          isBlocked.test(second) ? Map.of(SOURCE_ID, blockageId) : Map.of();
      for (int id :
          schedule.findDueSources(blockageIds, Duration.ofMinutes(1), isHeadOffice, nowNanos)) {
        seconds.add(second);
        schedule.recordSearch(id, findsRows, nowNanos);
      }
    }
    return seconds;
  }

  @Test
  void headOfficeActsBeforeTheOthers() {
    assertThat(listSearchSeconds(true, second -> second <= 60, true)).containsExactly(60);
    assertThat(listSearchSeconds(false, second -> second <= 80, true)).containsExactly(80);
  }

  @Test
  void nextRowOfABacklogDoesNotWaitButALaterRowDoes() {
    assertThat(
            listSearchSeconds(
                true,
                second -> second <= 60 || second == 65 || (second >= 100 && second <= 160),
                true))
        .containsExactly(60, 65, 160);
  }

  @Test
  void rowAfterACorrectedOneGetsTheWholeDelay() {
    assertThat(listSearchSeconds(true, second -> second != 50 && second <= 111, true))
        .containsExactly(111);
  }

  @Test
  void searchWithoutAResultBacksOff() {
    assertThat(listSearchSeconds(true, second -> true, false)).containsExactly(60, 65, 75, 95, 135);
  }
}
