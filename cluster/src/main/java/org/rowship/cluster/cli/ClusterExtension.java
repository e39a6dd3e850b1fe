package org.rowship.cluster.cli;

import java.util.Objects;
import org.rowship.app.extension.Extension;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.OfficeSettings;
import picocli.CommandLine;

/** Adds the local cluster, the demo and the benchmark to {@code rowship}. */
public final class ClusterExtension implements Extension {
  @Override
  public void addCommands(CommandLine root) {
    root.addSubcommand(DemoCommand.class)
        .addSubcommand(BenchCommand.class)
        .addSubcommand(ClusterCommand.class);
    Objects.requireNonNull(root.getSubcommands().get("token"))
        .addSubcommand(TokenBenchCommand.class);
  }

  @Override
  public void registerEndpoints(AdminServer admin, OfficeSettings settings) {
    if (settings.clusterDirectory() != null) {
      LinkEndpoint.register(admin, settings.clusterDirectory());
    }
  }
}
