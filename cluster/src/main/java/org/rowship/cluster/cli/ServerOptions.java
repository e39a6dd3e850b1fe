package org.rowship.cluster.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.cluster.ClusterOptions;
import picocli.CommandLine.Option;

/** The options for the ports, servers and agents of a new cluster. */
final class ServerOptions {
  @Option(
      names = "--base-port",
      paramLabel = "N",
      description = "The first port. The cluster takes 1 + 4 for each office. Default: free ports.")
  private @Nullable Integer basePort;

  @Option(
      names = "--postgres-bin",
      paramLabel = "DIR",
      description = "PostgreSQL's programs. Default: ROWSHIP_POSTGRES_BIN, or the installed ones.")
  private @Nullable Path postgresBin;

  @Option(
      names = "--office-postgres-bin",
      paramLabel = "OFFICE=DIR",
      description = "PostgreSQL's programs for one office.")
  private Map<String, Path> officePostgresBins = new LinkedHashMap<>();

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A PostgreSQL setting for every office.")
  private Map<String, String> postgresSettings = new LinkedHashMap<>();

  @Option(
      names = "--agent-java-option",
      paramLabel = "OPTION",
      description = "A JVM option for every agent, such as -Xmx1g.")
  private List<String> agentJavaOptions = new ArrayList<>();

  void addAgentJavaOption(String option) {
    agentJavaOptions.add(option);
  }

  ClusterOptions createOptions(Path configFile, Path schemaFile, @Nullable Path seedFile) {
    return new ClusterOptions(
        configFile,
        schemaFile,
        seedFile,
        basePort,
        postgresBin,
        officePostgresBins,
        postgresSettings,
        agentJavaOptions);
  }
}
