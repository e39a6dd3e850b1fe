package org.rowship.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.rowship.cluster.postgres.Credentials;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.PrivateFiles;

/** What a cluster must remember outside its offices' directories, which may be lost. */
record ClusterState(
    int format,
    int controlPort,
    Credentials credentials,
    List<Member> members,
    Map<String, String> postgresSettings,
    List<String> agentJavaOptions) {
  static final int FORMAT_VERSION = 1;

  /** An office with {@link #PORT_COUNT} consecutive ports from {@code databasePort}. */
  record Member(String name, int id, int databasePort, String postgresBin) {
    static final int PORT_COUNT = 4;

    int computeListenPort() {
      return databasePort + 1;
    }

    int computeAdminPort() {
      return databasePort + 2;
    }

    int computeSocksPort() {
      return databasePort + 3;
    }
  }

  static ClusterState read(Path file) throws IOException {
    int format = Json.MAPPER.readTree(file.toFile()).path("format").asInt();
    if (format != FORMAT_VERSION) {
      throw new IOException(file + " has format " + format + "; expected " + FORMAT_VERSION);
    }
    return Json.MAPPER.readValue(file.toFile(), ClusterState.class);
  }

  ClusterState addMember(Member member) {
    List<Member> newMembers = Stream.concat(members.stream(), Stream.of(member)).toList();
    return new ClusterState(
        format, controlPort, credentials, newMembers, postgresSettings, agentJavaOptions);
  }

  void write(Path file) throws IOException {
    PrivateFiles.writeText(file, Json.MAPPER.writeValueAsString(this));
  }
}
