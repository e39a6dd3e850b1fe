package org.rowship.app.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.rowship.coordination.enrolment.EnrolmentState;
import org.rowship.coordination.enrolment.InvitationRequest;
import org.rowship.coordination.enrolment.InvitationRules;
import org.rowship.coordination.membership.MembershipEditor;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.storage.catalog.SubscriptionChecks;

/** Compares a network file with the network, and adds all of its new offices or none. */
final class NetworkFileImport {
  private static final int MAX_LISTED_ERROR_COUNT = 10;

  private final Path file;
  private final Topology configured;
  private final List<Office> newOffices = new ArrayList<>();
  private final List<Office> unjoinedOffices = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private int errorCount;
  private Topology network;

  NetworkFileImport(Path file) throws IOException {
    this.file = file;
    configured = NetworkConfig.read(file).topology();
    network = configured;
  }

  /** Throws {@link IllegalArgumentException} with the line of each office that is refused. */
  void addNewOffices(Connection connection, EnrolmentState enrolments, boolean isDryRun)
      throws IOException, SQLException {
    SubscriptionChecks subscriptions = SubscriptionChecks.ofReplicatedTables(connection);
    MembershipEditor editor = new MembershipEditor(connection, isDryRun);
    network = editor.getTopology();
    checkHeadOffice();
    List<Office> acceptedParents = new ArrayList<>(List.of(configured.getHead()));
    for (int index = 0; index < acceptedParents.size(); index++) {
      for (Office office : listChildren(acceptedParents.get(index))) {
        try {
          checkOffice(office, enrolments, subscriptions);
          acceptedParents.add(office);
        } catch (IllegalArgumentException e) {
          addError(office, String.valueOf(e.getMessage()));
        }
      }
    }
    if (errorCount == 0) {
      checkFallbacks();
    }
    if (errorCount > 0) {
      throw new IllegalArgumentException(
          String.join("\n", errors)
              + (errorCount > errors.size() ? "\n" + (errorCount - errors.size()) + " more" : ""));
    }
    editor.addOffices(newOffices, configured.fallbacks());
  }

  /** Returns the network with the new offices. */
  Topology getNetwork() {
    return network;
  }

  int getNewOfficeCount() {
    return newOffices.size();
  }

  int getJoinedOfficeCount() {
    return configured.offices().size() - 1 - unjoinedOffices.size();
  }

  /** Returns the file's offices that need an invitation, parents first. */
  List<Office> getUnjoinedOffices() {
    return unjoinedOffices;
  }

  private List<Office> listChildren(Office parent) {
    return configured.offices().stream()
        .filter(office -> office.parentId() == parent.id())
        .sorted(Comparator.comparingInt(Office::id))
        .toList();
  }

  private void checkHeadOffice() throws IOException {
    Office expected = network.getHead();
    Office actual = configured.getHead();
    if (actual.id() != expected.id() || !actual.name().equals(expected.name())) {
      throw new IllegalArgumentException(
          NetworkConfig.locateOffice(file, actual.name())
              + "the head office is %s with ID %d, but the file has %s with ID %d"
                  .formatted(expected.name(), expected.id(), actual.name(), actual.id()));
    }
  }

  private void checkOffice(
      Office entry, EnrolmentState enrolments, SubscriptionChecks subscriptions)
      throws IOException {
    boolean isNew = network.findOffice(entry.name()) == null;
    Office office =
        InvitationRules.resolveOffice(
            new InvitationRequest(
                entry.name(),
                entry.id(),
                configured.getName(entry.parentId()),
                entry.address(),
                Duration.ZERO,
                entry.subscription()),
            network);
    if (isNew) {
      for (String obstacle : subscriptions.findObstacles(office)) {
        addError(office, obstacle);
      }
      List<Office> offices = new ArrayList<>(network.offices());
      offices.add(office);
      network = network.withOffices(offices);
      newOffices.add(office);
    }
    if (isNew || !enrolments.hasJoined(office.id())) {
      var unused = InvitationRules.requireParentAddress(office, network);
      unjoinedOffices.add(office);
    }
  }

  /** The file can omit the address of an existing fallback. */
  private void checkFallbacks() throws IOException {
    for (Office office : newOffices) {
      try {
        FallbackRules.checkAddresses(network, configured.fallbacks().getCurrentRow(office.id()));
      } catch (IllegalArgumentException e) {
        addError(office, String.valueOf(e.getMessage()));
      }
    }
  }

  private void addError(Office office, String cause) throws IOException {
    if (++errorCount <= MAX_LISTED_ERROR_COUNT) {
      errors.add(NetworkConfig.locateOffice(file, office.name()) + cause);
    }
  }
}
