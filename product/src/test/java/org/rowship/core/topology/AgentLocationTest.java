package org.rowship.core.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgentLocationTest {
  private static final DatabaseIdentity PRIMARY = new DatabaseIdentity("lineage", 1, 100L);

  /** Each word of {@code changes} names a component that differs from the recorded location. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "restart, false, origin, false",
    "database restored in place, false, origin files, false",
    "disk restored in place, false, origin files inodes keyTime, false",
    "dump restored under another name, false, origin lineage address, false",
    "promotion, false, origin files timeline address, false",
    "agent moved beside its running database, false, name machineId path inodes keyTime, false",
    "directory moved, false, origin path, false",
    "new container, true, origin name, false",
    "new container after a restore, true, origin name files, false",
    "new container with chown of both volumes, true, origin name keyTime files, false",
    "new container with a copied directory, true, origin name inodes keyTime, false",
    "staging in another directory, false, origin path inodes keyTime files address, true",
    "staging on another host, false, origin name machineId inodes keyTime files, true",
    "staging on a host of the same name, false, origin machineId inodes keyTime files, true",
    "renamed block copy of the machine, false, origin name, true",
    "block copies of both volumes, false, origin path address, true",
    "new container after a promotion, true, origin name files timeline address, false",
    "container on block copies of both volumes, true, origin name address, true",
    "container on promoted block copies, true, origin name address timeline, true",
    "staging container, true, origin name inodes keyTime lineage, true",
    "staging container of the same name, true, origin inodes keyTime address, true",
  })
  void recognizesASecondCopy(
      String scenario, boolean isContainer, String changes, boolean expected) {
    AgentLocation current = createLocation(isContainer, List.of(changes.split(" ")));
    assertThat(current.mayBeSecondCopyOf(createLocation(isContainer, List.of())))
        .as(scenario)
        .isEqualTo(expected);
  }

  @Test
  void formerPrimaryIsNeitherItsBackupNorItselfAfterARewind() {
    PrimaryHistory history =
        new PrimaryHistory(PRIMARY, List.of())
            .withCurrent(new DatabaseIdentity("lineage", 2, 200L));
    assertThat(history.isFormerPrimary(PRIMARY)).isTrue();
    assertThat(history.isFormerPrimary(new DatabaseIdentity("lineage", 1, 300L))).isFalse();
    assertThat(history.isFormerPrimary(new DatabaseIdentity("lineage", 3, 100L))).isFalse();
  }

  @Test
  void restoreOnTheSameTimelineLeavesNoFormerPrimary() {
    PrimaryHistory history =
        new PrimaryHistory(PRIMARY, List.of())
            .withCurrent(new DatabaseIdentity("lineage", 1, 200L));
    assertThat(history.isFormerPrimary(PRIMARY)).isFalse();
  }

  private static AgentLocation createLocation(boolean isContainer, List<String> changes) {
    return new AgentLocation(
        new AgentLocation.Host(
            "host" + changes.contains("name"), "id" + changes.contains("machineId"), isContainer),
        new AgentLocation.Directory(
            "/" + changes.contains("path"),
            "inodes" + changes.contains("inodes"),
            changes.contains("keyTime") ? 2 : 1),
        changes.contains("origin") ? 2 : 1,
        "address" + changes.contains("address"),
        new DatabaseIdentity(
            "lineage" + changes.contains("lineage"),
            changes.contains("timeline") ? 2 : 1,
            changes.contains("files") ? 200L : 100L));
  }
}
