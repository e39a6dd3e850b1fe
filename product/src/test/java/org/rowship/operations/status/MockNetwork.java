package org.rowship.operations.status;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.rowship.operations.status.NetworkStatus.Problem;
import org.rowship.operations.status.NetworkStatus.Severity;
import org.rowship.operations.status.OfficeStatus.Bottleneck;
import org.rowship.operations.status.OfficeStatus.DatabaseState;
import org.rowship.operations.status.OfficeStatus.Direction;
import org.rowship.operations.status.OfficeStatus.Link;
import org.rowship.operations.status.OfficeStatus.LinkState;

/** Creates the status of a head office with hubs that have equal numbers of depots. */
public final class MockNetwork {
  private final int hubCount;
  private final int depotsPerHub;
  private final Map<String, Bottleneck> bottlenecksByName = new HashMap<>();

  MockNetwork(int hubCount, int depotsPerHub) {
    this.hubCount = hubCount;
    this.depotsPerHub = depotsPerHub;
  }

  /** Of 247 offices, 20 catch up, one database is down, and 30 depots and a hub are cut off. */
  public static NetworkStatus createIncident() {
    MockNetwork network = new MockNetwork(6, 40).cutLink("hub-6");
    IntStream.rangeClosed(41, 60)
        .forEach(index -> network.bottlenecksByName.put("depot-" + index, Bottleneck.NETWORK));
    network.bottlenecksByName.put("depot-90", Bottleneck.DATABASE);
    IntStream.rangeClosed(161, 190).forEach(index -> network.cutLink("depot-" + index));
    IntStream.rangeClosed(201, 240)
        .forEach(index -> network.bottlenecksByName.put("depot-" + index, Bottleneck.UNKNOWN));
    return network.createStatus();
  }

  MockNetwork cutLink(String officeName) {
    bottlenecksByName.put(officeName, Bottleneck.LINK_DOWN);
    return this;
  }

  NetworkStatus createStatus() {
    List<OfficeStatus> offices = new ArrayList<>(List.of(createOffice(1, "head", null, 0)));
    for (int hubIndex = 0; hubIndex < hubCount; hubIndex++) {
      String hubName = "hub-" + (hubIndex + 1);
      offices.add(createOffice(offices.size() + 1, hubName, "head", 1));
      for (int index = 1; index <= depotsPerHub; index++) {
        String name = "depot-" + (hubIndex * depotsPerHub + index);
        offices.add(createOffice(offices.size() + 1, name, hubName, 2));
      }
    }
    List<Problem> problems =
        offices.stream()
            .flatMap(office -> ProblemFinder.findProblems(office, StatusRequest.ONCE).stream())
            .sorted(Comparator.comparing(Problem::severity).reversed())
            .toList();
    Severity severity = problems.isEmpty() ? Severity.OK : problems.get(0).severity();
    return new NetworkStatus(
        "head", Instant.EPOCH, severity, problems, 0L, Map.of(), null, offices);
  }

  private OfficeStatus createOffice(int id, String name, String parent, int depth) {
    Bottleneck bottleneck = bottlenecksByName.getOrDefault(name, Bottleneck.NONE);
    boolean isBehind = bottleneck == Bottleneck.NETWORK;
    boolean isCurrent = isBehind || bottleneck == Bottleneck.NONE;
    boolean isUnknown = bottleneck == Bottleneck.UNKNOWN;
    long rowCount = bottleneck == Bottleneck.NONE ? 10 : 1000L * id;
    double seconds = bottleneck == Bottleneck.NONE ? 0.1 : id / 5.0;
    Link link =
        new Link(
            isUnknown
                ? LinkState.UNKNOWN
                : isCurrent ? LinkState.CONNECTED : LinkState.DISCONNECTED,
            isUnknown ? null : Double.valueOf(isCurrent ? 0 : seconds),
            null,
            isUnknown
                ? Direction.UNKNOWN
                : new Direction(rowCount, 20 * rowCount, seconds, 9L, 180L, null),
            isCurrent ? new Direction(0L, 0L, 0.0, 0L, 0L, null) : Direction.UNKNOWN);
    return new OfficeStatus(
        id,
        name,
        parent,
        parent,
        "head",
        null,
        null,
        null,
        List.of(),
        depth,
        isCurrent,
        isCurrent,
        bottleneck == Bottleneck.DATABASE
            ? DatabaseState.DOWN
            : isCurrent ? DatabaseState.UP : DatabaseState.UNKNOWN,
        isCurrent ? 0 : seconds,
        true,
        parent == null ? null : link,
        isCurrent ? 0L : null,
        isCurrent ? 0.0 : null,
        isUnknown ? null : seconds,
        bottleneck,
        isCurrent ? Double.valueOf(isBehind ? seconds : 0) : null,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        "0.4.0",
        null,
        List.of(),
        null,
        null);
  }
}
