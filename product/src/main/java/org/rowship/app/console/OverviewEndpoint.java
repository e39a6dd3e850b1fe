package org.rowship.app.console;

import java.util.List;
import org.rowship.operations.status.LagHistory;
import org.rowship.operations.status.NetworkStatus;
import org.rowship.operations.status.ProblemGroup;
import org.rowship.operations.status.StatusRequest;
import org.rowship.operations.status.StatusService;
import org.rowship.platform.admin.Access;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.routing.Endpoint;

/** The data that the console polls. */
public final class OverviewEndpoint {
  private static final Endpoint<Request, Response> GET =
      new Endpoint<>("console/status", Request.class, Response.class);

  /** {@code afterMillis} is the time of the last history point that the page has. */
  record Request(long afterMillis) {}

  record Response(
      NetworkStatus status,
      List<ProblemGroup> problemGroups,
      List<LagHistory.Point> history,
      boolean linkControls) {}

  private OverviewEndpoint() {}

  /** Serves {@code status} until the result is closed. */
  public static AutoCloseable register(
      AdminServer admin, StatusService status, boolean linkControls) {
    return admin.register(
        GET,
        Access.CONSOLE,
        request -> {
          NetworkStatus network = status.getStatus(StatusRequest.CONTINUOUS);
          return new Response(
              network,
              ProblemGroup.groupProblems(network.problems()),
              status.getHistory().getPointsAfter(request.afterMillis()),
              linkControls);
        });
  }
}
