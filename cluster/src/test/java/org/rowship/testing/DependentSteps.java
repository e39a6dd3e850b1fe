package org.rowship.testing;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** For ordered tests: the first failure prints the cluster's logs and skips the later tests. */
public final class DependentSteps implements BeforeEachCallback, AfterEachCallback {
  private final TestCluster cluster;
  private boolean hasFailed;

  public DependentSteps(TestCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    assumeFalse(hasFailed, "an earlier step has failed");
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    if (!hasFailed && context.getExecutionException().isPresent()) {
      hasFailed = true;
      cluster.printLogs();
    }
  }
}
