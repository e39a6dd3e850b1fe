package org.rowship.app.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.enrolment.Invitation;
import org.rowship.coordination.enrolment.InvitationRequest;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.config.PrivateFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship office invite}. */
@Command(
    name = "invite",
    description = {
      "Creates a secret, single-use invitation for 'rowship join', to add or rebuild an office.",
      "Run it at the head office or at the office's parent. It cancels the office's last invitation."
    },
    footer = {
      "  rowship office invite depot-1 --output depot-1.invitation",
      "  rowship office invite depot-34 --id 41 --parent hub-2"
    })
final class InviteCommand implements Callable<Integer> {
  private static final Duration AGENT_START_TIMEOUT = Duration.ofSeconds(10);

  @Mixin private OfficeOptions office;
  @Mixin private JsonOption json;

  @Parameters(paramLabel = "OFFICE", description = "The office to invite.")
  private String officeName;

  @Option(names = "--id", paramLabel = "N", description = "A new office's ID.")
  private @Nullable Integer id;

  @Option(names = "--parent", paramLabel = "NAME", description = "A new office's parent.")
  private @Nullable String parentName;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "Where a new office's children will dial it.")
  private @Nullable String address;

  @Option(
      names = "--expires-in",
      paramLabel = "DURATION",
      defaultValue = "24h",
      converter = DurationConverter.class,
      description = "At most 30d. Default: ${DEFAULT-VALUE}.")
  private Duration lifetime;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Writes the invitation to an owner-only file instead of printing it.")
  private @Nullable Path outputFile;

  record Report(String office, Instant expiresAt, @Nullable String invitation) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Invitation invitation = requestInvitation(new AdminClient(office.open()));
    String text = invitation.formatText();
    if (outputFile == null) {
      json.print(new Report(officeName, invitation.expiresAt(), text), () -> text);
    } else {
      PrivateFiles.writeText(outputFile, text + "\n");
      json.print(
          new Report(officeName, invitation.expiresAt(), null),
          () ->
              "Invited %s until %s. At that office, run: rowship join --invitation %s"
                  .formatted(officeName, invitation.expiresAt(), outputFile));
    }
    return 0;
  }

  /** Waits for an agent that has just been started. */
  private Invitation requestInvitation(AdminClient agent) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return agent.call(
            InvitationRequest.ENDPOINT,
            new InvitationRequest(officeName, id, parentName, address, lifetime));
      } catch (AdminException e) {
        if (!e.isUnavailable() || System.nanoTime() - startNanos > AGENT_START_TIMEOUT.toNanos()) {
          throw e;
        }
        Thread.sleep(200);
      }
    }
  }
}
