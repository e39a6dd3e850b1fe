package org.rowship.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rowship.app.cli.Main;
import org.rowship.cluster.process.Commands;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.NetworkConfig;

/** Adds an office to the membership and to the files of a running cluster. */
record OfficeAdder(ClusterLayout layout, LocalCluster cluster) {
  /** The files change only once the head office has accepted the office. */
  ClusterState.Member addMember(String name, String parentName, Subscription subscription)
      throws IOException {
    Office.checkName(name);
    ClusterState state = ClusterState.read(layout.getStateFile());
    Path directory = layout.getOfficeDirectory(name);
    checkArgument(
        state.members().stream().noneMatch(member -> member.name().equals(name))
            && !directory.equals(layout.getUrlFile())
            && LocalCluster.isMissingOrEmpty(directory),
        "the cluster already uses %s; choose another office name",
        directory);
    ClusterState.Member member =
        new ClusterState.Member(
            name,
            findUnusedId(state),
            PortRange.reservePorts(ClusterState.Member.PORT_COUNT),
            state.members().get(0).postgresBin());
    Office office =
        new Office(
            member.id(),
            name,
            cluster.getOffice(parentName).getId(),
            LocalOffice.HOST + ":" + member.computeListenPort(),
            false,
            subscription);
    inviteOffice(office, parentName);

    NetworkConfig network = cluster.getNetwork();
    List<Office> offices = new ArrayList<>(network.topology().offices());
    offices.add(office);
    new NetworkConfig(network.topology().withOffices(offices), network.tables())
        .write(layout.getNetworkFile());
    state.addMember(member).write(layout.getStateFile());
    return member;
  }

  private static int findUnusedId(ClusterState state) {
    List<Integer> usedIds = state.members().stream().map(ClusterState.Member::id).toList();
    int id = 1;
    while (usedIds.contains(id)) {
      id++;
    }
    return id;
  }

  /** The invitation is unused, because the cluster's own CA enrols the office. */
  private void inviteOffice(Office office, String parentName) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "office",
                "invite",
                office.name(),
                "--id=" + office.id(),
                "--parent=" + parentName,
                "--address=" + office.address(),
                "--directory=" + cluster.getHead().getDirectory()));
    if (office.isPartial()) {
      arguments.add("--subscription=" + office.subscription());
    }
    Commands.runCommand(
        Commands.buildJavaCommand(List.of(), Main.class.getName(), arguments.toArray(String[]::new))
            .toArray(String[]::new));
  }
}
