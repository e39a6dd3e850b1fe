package org.rowship.cluster.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.rowship.core.subset.Subscription;
import org.rowship.platform.config.UnreleasedFeature;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship cluster add}. */
@Command(
    name = "add",
    hidden = true,
    description = "Invites a new office to a running cluster, and starts it.",
    footer = "  rowship cluster add depot-9 --parent hub-1 --directory /tmp/net")
final class AddCommand implements Callable<Integer> {
  @Mixin private ClusterDirectoryOption directory;

  @Parameters(paramLabel = "OFFICE", description = "The new office's name.")
  private String officeName;

  @Option(names = "--parent", paramLabel = "NAME", required = true, description = "Its parent.")
  private String parentName;

  @Option(
      names = "--subscription",
      paramLabel = "VALUE",
      split = ",",
      description = "The scope values whose rows it holds. Default: all rows.")
  private List<String> subscriptionValues = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    UnreleasedFeature.SUBSETS.checkOption("'cluster add'");
    directory.open().addOffice(officeName, parentName, Subscription.of(subscriptionValues));
    return 0;
  }
}
