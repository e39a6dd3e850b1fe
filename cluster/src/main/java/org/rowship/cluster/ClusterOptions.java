package org.rowship.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a new local cluster is made from.
 *
 * @param basePort the first of consecutive ports; null to choose free ones
 * @param postgresBin null for the installed PostgreSQL
 * @param officePostgresBins overrides {@code postgresBin}, by office name
 * @param postgresSettings overrides the settings of every server
 */
public record ClusterOptions(
    Path configFile,
    Path schemaFile,
    @Nullable Path seedFile,
    @Nullable Integer basePort,
    @Nullable Path postgresBin,
    Map<String, Path> officePostgresBins,
    Map<String, String> postgresSettings,
    List<String> agentJavaOptions) {}
