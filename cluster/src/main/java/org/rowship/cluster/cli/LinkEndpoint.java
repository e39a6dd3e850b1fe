package org.rowship.cluster.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.platform.admin.Access;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.Json;
import org.rowship.platform.routing.Endpoint;

/** Lets the console cut, slow and heal the simulated links of a local cluster. */
public final class LinkEndpoint {
  private static final Endpoint<Request, Json.Empty> CHANGE =
      new Endpoint<>("console/link", Request.class, Json.Empty.class);

  enum Action {
    CUT,
    SLOW,
    HEAL
  }

  record Request(String office, Action action, int delayMs, double bandwidthMbit) {}

  private LinkEndpoint() {}

  public static void register(AdminServer admin, Path clusterDirectory) {
    admin.register(
        CHANGE,
        Access.CONSOLE,
        request -> changeLink(LocalCluster.open(clusterDirectory), request));
  }

  private static Json.Empty changeLink(LocalCluster cluster, Request request) throws IOException {
    switch (request.action()) {
      case CUT -> cluster.cutLink(request.office(), LinkConditions.Direction.BOTH);
      case SLOW -> cluster.slowLink(request.office(), request.delayMs(), request.bandwidthMbit());
      case HEAL -> cluster.healLink(request.office());
    }
    return new Json.Empty();
  }
}
