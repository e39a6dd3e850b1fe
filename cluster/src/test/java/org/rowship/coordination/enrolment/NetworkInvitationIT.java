package org.rowship.coordination.enrolment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.PortRange;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** {@code rowship office invite --config}. */
final class NetworkInvitationIT {
  private static final String MEMBERS = "head: {id: 1}\nhub-1: {id: 2, parent: head}\n";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(MEMBERS, "item: {}", "CREATE TABLE item (id int PRIMARY KEY)");

  @TempDir Path directory;

  private CommandResult inviteNetwork(String offices, String option) throws IOException {
    Path file =
        Files.writeString(directory.resolve("network.yaml"), "offices:\n" + offices.indent(2));
    return cluster.runCommand(
        "office", "invite", "--config=" + file, "--output=" + directory.resolve("output"), option);
  }

  private Path getFile(String office) {
    return directory.resolve("output").resolve(office + ".invitation");
  }

  private void redeemInvitation(String office) throws Exception {
    var unused =
        Invitee.redeemInvitation(
            Invitation.parseText(Files.readAllBytes(getFile(office))),
            directory.resolve(office),
            false);
  }

  @Test
  void refusesAFileWithTheLineOfEachErrorAndChangesNothing() throws Exception {
    String countQuery = "SELECT count(*) FROM rowship.office";
    long officeCount = cluster.queryLong("head", countQuery);

    inviteNetwork(
            """
            head: {id: 1}
            good: {id: 100, parent: head}
            renamed: {id: 2, parent: head}
            hub-1: {id: 101, parent: head}
            child: {id: 102, parent: good}
            """,
            "--json")
        .assertFailure("line 4: the ID 2 belongs to hub-1")
        .assertFailure("line 5: hub-1 exists with ID 2")
        .assertFailure("line 6: the parent good has no address");
    inviteNetwork("other: {id: 1}\ngood: {id: 100, parent: other}", "--json")
        .assertFailure("line 2: the head office is head");
    String validOffices = MEMBERS + "good: {id: 100, parent: head}";
    inviteNetwork(validOffices, "--expires-in=31d").assertFailure("--expires-in");
    assertThat(inviteNetwork(validOffices, "--dry-run").assertSuccess().stdout())
        .contains("Would write 1 invitations", "New offices: 1");
    assertThat(directory.resolve("output")).doesNotExist();
    Files.createFile(directory.resolve("output"));
    inviteNetwork(validOffices, "--json").assertFailure("not a writable directory");

    assertThat(cluster.queryLong("head", countQuery)).isEqualTo(officeCount);
  }

  @Test
  void repetitionWritesOnlyTheInvitationsThatAreMissingOrInvalid() throws Exception {
    String offices =
        MEMBERS
            + """
            depot: {id: 10, parent: hub-2, fallbacks: [hub-1]}
            hub-2: {id: 11, parent: head, address: "127.0.0.1:%d"}
            joined: {id: 12, parent: head}
            missing: {id: 13, parent: head}
            truncated: {id: 14, parent: head}
            cancelled: {id: 15, parent: head}
            """
                .formatted(PortRange.reservePorts(1));
    try {
      assertThat(
              inviteNetwork(offices, "--json")
                  .assertSuccess()
                  .parseJson()
                  .findValuesAsText("office"))
          .containsExactly("hub-2", "joined", "missing", "truncated", "cancelled", "depot");
      assertThat(Files.getPosixFilePermissions(getFile("depot")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      assertThat(
              cluster.queryLong(
                  "head",
                  "SELECT count(*) FROM rowship.office_fallback WHERE office_id = 10 AND fallback_ids = '{2}' AND NOT is_default"))
          .isOne();
      String keptText = Files.readString(getFile("hub-2"));
      redeemInvitation("joined");
      Files.delete(getFile("joined"));
      Files.delete(getFile("missing"));
      Files.writeString(getFile("truncated"), Invitation.PREFIX);
      cluster.runCommand("office", "invite", "cancelled").assertSuccess();

      assertThat(inviteNetwork(offices, "--expires-in=1d").assertSuccess().stdout())
          .contains("Wrote 3 invitations", "New offices: 0", "still valid: 2", "have joined: 2");
      assertThat(getFile("hub-2")).hasContent(keptText);
      assertThat(getFile("joined")).doesNotExist();
      assertThat(getFile("hub-1")).doesNotExist();
      for (String office : new String[] {"hub-2", "missing", "truncated", "cancelled"}) {
        redeemInvitation(office);
      }
    } finally {
      cluster.executeAsAdmin("head", "UPDATE rowship.office SET retired = true WHERE id >= 10");
    }
  }
}
