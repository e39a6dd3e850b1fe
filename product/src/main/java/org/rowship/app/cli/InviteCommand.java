package org.rowship.app.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.enrolment.EnrolmentState;
import org.rowship.coordination.enrolment.Invitation;
import org.rowship.coordination.enrolment.InvitationRequest;
import org.rowship.coordination.enrolment.InvitationRules;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.PrivateFiles;
import org.rowship.platform.config.UnreleasedFeature;
import org.rowship.platform.task.Deadline;
import org.rowship.storage.catalog.SubscriptionChecks;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship office invite}. */
@Command(
    name = "invite",
    description = {
      "Creates a secret, single-use invitation for 'rowship join', to add or rebuild an office.",
      "Run it at the head office or at the office's parent. Naming an office cancels its last invitation."
    },
    footer = {
      "  rowship office invite depot-1 --output depot-1.invitation",
      "  rowship office invite depot-34 --id 41 --parent hub-2",
      "  rowship office invite --config network.yaml --output invitations"
    })
final class InviteCommand extends ReportCommand {
  private static final Duration AGENT_START_TIMEOUT = Duration.ofSeconds(10);

  @Parameters(paramLabel = "OFFICE", arity = "0..1", description = "The office to invite.")
  private @Nullable String officeName;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "Adds a network file's new offices, and invites those that have not joined. Can be repeated.")
  private @Nullable Path configFile;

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
      names = "--subscription",
      paramLabel = "VALUE",
      split = ",",
      hidden = true,
      description =
          "The scope values whose rows a new office holds. They never change. Default: all rows.")
  private @Nullable List<String> subscriptionValues;

  @Option(
      names = "--expires-in",
      paramLabel = "DURATION",
      defaultValue = "24h",
      converter = DurationConverter.class,
      description = "At most 30d. Default: ${DEFAULT-VALUE}.")
  private Duration lifetime;

  @Option(
      names = "--output",
      paramLabel = "PATH",
      description =
          "An owner-only file for the invitation. With --config, a directory for OFFICE.invitation.")
  private @Nullable Path outputFile;

  @Option(names = "--dry-run", hidden = true, description = "With --config, changes nothing.")
  private boolean isDryRun;

  /** {@code expiresAt} is null if a dry run has skipped the invitation. */
  record Report(String office, @Nullable Instant expiresAt, @Nullable String invitation) {}

  @Override
  public Integer call()
      throws IOException, InterruptedException, SQLException, GeneralSecurityException {
    if (isDryRun) {
      UnreleasedFeature.LARGE_NETWORKS.checkOption("--dry-run");
    }
    InvitationRules.checkLifetime(lifetime);
    if (configFile != null
        && outputFile != null
        && Stream.of(officeName, id, parentName, address, subscriptionValues)
            .allMatch(Objects::isNull)) {
      inviteNetwork(new NetworkFileImport(configFile), outputFile);
    } else if (isDryRun) {
      throw new IllegalArgumentException("--dry-run needs --config and --output, and no OFFICE");
    } else if (configFile == null && officeName != null) {
      inviteOffice(officeName);
    } else {
      throw new IllegalArgumentException("pass either OFFICE, or --config and --output");
    }
    return 0;
  }

  private static void requireNone(List<String> obstacles) {
    if (!obstacles.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", obstacles));
    }
  }

  private void inviteNetwork(NetworkFileImport network, Path directory)
      throws IOException, InterruptedException, SQLException, GeneralSecurityException {
    checkOutputDirectory(directory);
    OfficeDirectory head = office.open();
    EnrolmentState enrolments;
    try (Connection connection = office.connect()) {
      enrolments = new EnrolmentState(head.getPath(), connection);
      network.addNewOffices(connection, enrolments, isDryRun);
    }
    List<Report> reports = new ArrayList<>();
    int keptCount = 0;
    for (Office invitee : network.getUnjoinedOffices()) {
      Path file = directory.resolve(invitee.name() + ".invitation");
      Invitation invitation = findInvitation(file);
      if (invitation != null
          && invitation.parentId() == invitee.parentId()
          && invitation
              .parentAddress()
              .equals(InvitationRules.requireParentAddress(invitee, network.getNetwork()))
          && enrolments.isValid(invitee.id(), invitation)) {
        keptCount++;
      } else if (isDryRun) {
        reports.add(new Report(invitee.name(), null, null));
        continue;
      } else {
        invitation =
            requestInvitation(
                new AdminClient(head),
                new InvitationRequest(invitee.name(), null, null, null, lifetime, null));
        PrivateFiles.writeText(file, invitation.formatText() + "\n");
      }
      reports.add(new Report(invitee.name(), invitation.expiresAt(), null));
    }
    String summary =
        "%s %d invitations to %s. New offices: %d, invitations that are still valid: %d, offices that have joined: %d."
            .formatted(
                isDryRun ? "Would write" : "Wrote",
                reports.size() - keptCount,
                directory,
                network.getNewOfficeCount(),
                keptCount,
                network.getJoinedOfficeCount());
    json.print(
        reports,
        () ->
            reports.isEmpty() || isDryRun
                ? summary
                : summary + "\nParents first, run: rowship join --invitation OFFICE.invitation");
  }

  private static void checkOutputDirectory(Path directory) {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
      throw new IllegalArgumentException(
          "--output is " + directory + ", but " + existing + " is not a writable directory");
    }
  }

  /** Returns null if {@code file} is missing or damaged. */
  private static @Nullable Invitation findInvitation(Path file) throws IOException {
    try {
      return Invitation.parseText(Files.readAllBytes(file));
    } catch (NoSuchFileException | IllegalArgumentException e) {
      return null;
    }
  }

  private void inviteOffice(String name) throws IOException, InterruptedException, SQLException {
    Invitation invitation =
        requestInvitation(
            new AdminClient(office.open()),
            new InvitationRequest(
                name, id, parentName, address, lifetime, parseSubscription(name)));
    String text = invitation.formatText();
    if (outputFile == null) {
      json.print(new Report(name, invitation.expiresAt(), text), () -> text);
    } else {
      PrivateFiles.writeText(outputFile, text + "\n");
      json.print(
          new Report(name, invitation.expiresAt(), null),
          () ->
              "Invited %s until %s. At that office, run: rowship join --invitation %s"
                  .formatted(name, invitation.expiresAt(), outputFile));
    }
  }

  private @Nullable Subscription parseSubscription(String name) throws IOException, SQLException {
    if (subscriptionValues == null) {
      return null;
    }
    UnreleasedFeature.SUBSETS.checkOption("--subscription");
    if (subscriptionValues.isEmpty()) {
      throw new IllegalArgumentException(
          "--subscription has no value; list values like 10,11, or omit it for a full office");
    }
    Subscription subscription =
        Subscription.of(subscriptionValues.stream().map(String::strip).toList());
    try (Connection connection = office.connect()) {
      requireNone(
          SubscriptionChecks.ofReplicatedTables(connection)
              .findObstacles(name, subscription.getValues()));
    }
    return subscription;
  }

  /** Waits for an agent that has just been started. */
  private static Invitation requestInvitation(AdminClient agent, InvitationRequest request)
      throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(AGENT_START_TIMEOUT);
    while (true) {
      try {
        return agent.call(InvitationRequest.ENDPOINT, request);
      } catch (AdminException e) {
        if (!e.isUnavailable() || deadline.isExpired()) {
          throw e;
        }
        Thread.sleep(200);
      }
    }
  }
}
