package org.rowship.operations.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.process.Commands;

/** Evaluates the example alerts with Prometheus's own tool. */
class AlertRulesIT {
  private static final String PROMTOOL =
      System.getenv().getOrDefault("ROWSHIP_PROMTOOL", "/usr/bin/promtool");

  @Test
  void rulesFireOnlyWhenExpected() throws Exception {
    assumeTrue(Files.isExecutable(Path.of(PROMTOOL)), "promtool is not installed");
    assertThat(
            Commands.runCommand(
                PROMTOOL, "test", "rules", "cluster/src/test/resources/alerts-test.yml"))
        .contains("SUCCESS");
  }
}
