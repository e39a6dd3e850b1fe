package org.rowship.app.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.storage.catalog.SubscriptionChecks;

/** Reports the findings of {@link SubscriptionChecks} with their lines in a network file. */
final class SubscriptionObstacles {
  private SubscriptionObstacles() {}

  static List<String> findObstacles(SubscriptionChecks checks, List<Office> offices, Path file)
      throws IOException {
    List<String> messages = new ArrayList<>();
    for (Office office : offices) {
      for (String message : checks.findObstacles(office)) {
        messages.add(NetworkConfig.locateSubscription(file, office.name()) + message);
      }
    }
    return messages;
  }
}
