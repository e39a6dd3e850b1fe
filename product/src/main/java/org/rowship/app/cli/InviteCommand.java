package org.rowship.app.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.enrolment.Invitation;
import org.rowship.coordination.enrolment.InvitationRequest;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.config.NetworkConfig;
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
      "Run it at the head office or at the office's parent. It cancels the office's last invitation."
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
          "Invites each office of a network file but the head office, and adds those that are new.")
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

  record Report(String office, Instant expiresAt, @Nullable String invitation) {}

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    if (configFile != null
        && outputFile != null
        && Stream.of(officeName, id, parentName, address, subscriptionValues)
            .allMatch(Objects::isNull)) {
      Topology topology = NetworkConfig.read(configFile).topology();
      checkSubscriptions(topology, configFile);
      inviteNetwork(topology, outputFile);
    } else if (configFile == null && officeName != null) {
      inviteOffice(officeName);
    } else {
      throw new IllegalArgumentException("pass either OFFICE, or --config and --output");
    }
    return 0;
  }

  /** A bad subscription is refused before the first invitation. An existing one is not checked. */
  private void checkSubscriptions(Topology topology, Path file) throws IOException, SQLException {
    List<Office> partialOffices =
        new ArrayList<>(topology.offices().stream().filter(Office::isPartial).toList());
    if (!partialOffices.isEmpty()) {
      try (Connection connection = office.connect()) {
        for (Office member : OfficeTable.readOffices(connection)) {
          partialOffices.removeIf(partial -> partial.id() == member.id());
        }
        requireNone(
            SubscriptionObstacles.findObstacles(
                SubscriptionChecks.ofReplicatedTables(connection), partialOffices, file));
      }
    }
  }

  private static void requireNone(List<String> obstacles) {
    if (!obstacles.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", obstacles));
    }
  }

  /** Parents come first, because a new office needs its parent. */
  private void inviteNetwork(Topology topology, Path directory)
      throws IOException, InterruptedException {
    AdminClient agent = new AdminClient(office.open());
    List<Report> reports = new ArrayList<>();
    for (Queue<Office> parents = new ArrayDeque<>(List.of(topology.getHead()));
        !parents.isEmpty(); ) {
      Office parent = parents.remove();
      for (Office child : topology.offices()) {
        if (child.parentId() == parent.id()) {
          Invitation invitation =
              requestInvitation(
                  agent,
                  new InvitationRequest(
                      child.name(),
                      child.id(),
                      parent.name(),
                      child.address(),
                      lifetime,
                      child.subscription()));
          PrivateFiles.writeText(
              directory.resolve(child.name() + ".invitation"), invitation.formatText() + "\n");
          reports.add(new Report(child.name(), invitation.expiresAt(), null));
          parents.add(child);
        }
      }
    }
    json.print(
        reports,
        () ->
            "Wrote %s invitations to %s. Parents first, run: rowship join --invitation OFFICE.invitation"
                .formatted(reports.size(), directory));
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
