package org.rowship.platform.link;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.pki.CertificateAuthority;

/** A head office (1) with the children 2 and 3, and office 4 below office 2. */
final class TestNetwork implements AutoCloseable {
  final Path directory;
  final CertificateAuthority authority;
  final InetSocketAddress headAddress;
  volatile Topology topology;
  private final List<TestOffice> offices = new ArrayList<>();

  TestNetwork(Path directory) throws IOException {
    this.directory = directory;
    authority = CertificateAuthority.create(directory.resolve("ca"));
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      headAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), socket.getLocalPort());
    }
    topology =
        new Topology(
            List.of(
                new Office(1, "head", 0, "127.0.0.1:" + headAddress.getPort(), false),
                new Office(2, "hub", 1, null, false),
                new Office(3, "depot-1", 1, null, false),
                new Office(4, "depot-2", 2, null, false)));
    for (Office office : topology.offices()) {
      authority.issueCredentials(office.id(), getTlsDirectory(office.id()));
    }
  }

  Path getTlsDirectory(int officeId) {
    return directory.resolve("office-" + officeId);
  }

  Topology getTopologyWith(Office replacement) {
    return new Topology(
        topology.offices().stream()
            .map(office -> office.id() == replacement.id() ? replacement : office)
            .toList());
  }

  TestOffice startOffice(int officeId) {
    return startOffice(
        new LinkConfig(
            officeId, getTlsDirectory(officeId), officeId == 1 ? headAddress : null, null, 0));
  }

  TestOffice startOffice(LinkConfig config) {
    return addOffice(new TestOffice(config, topology));
  }

  TestOffice startOffice(int officeId, Topology fixedTopology) {
    return addOffice(
        new TestOffice(
            new LinkConfig(officeId, getTlsDirectory(officeId), null, null, 0), fixedTopology));
  }

  TestOffice addOffice(TestOffice office) {
    offices.add(office);
    return office;
  }

  @Override
  public void close() {
    offices.forEach(TestOffice::close);
  }
}
