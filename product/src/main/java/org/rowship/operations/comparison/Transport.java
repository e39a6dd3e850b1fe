package org.rowship.operations.comparison;

import java.io.IOException;
import java.time.Duration;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;

/** Delivers a request to the office that its target names, within the target's timeout. */
public interface Transport {
  Duration FORWARDING_MARGIN = Duration.ofSeconds(10);

  <Q extends ComparisonProtocol.Request, R> R call(Endpoint<Q, R> endpoint, Q request)
      throws IOException, InterruptedException;

  /** For a command, which sends through its office's agent. */
  static Transport createForCommand(AdminClient client) {
    return new Transport() {
      @Override
      public <Q extends ComparisonProtocol.Request, R> R call(Endpoint<Q, R> endpoint, Q request)
          throws IOException {
        return client.call(
            endpoint, request, FORWARDING_MARGIN.plusMillis(request.target().timeoutMillis()));
      }
    };
  }

  static Transport createForAgent(Rpc rpc) {
    return new Transport() {
      @Override
      public <Q extends ComparisonProtocol.Request, R> R call(Endpoint<Q, R> endpoint, Q request)
          throws IOException, InterruptedException {
        ComparisonProtocol.Target target = request.target();
        return rpc.call(
            target.officeId(), endpoint, request, Duration.ofMillis(target.timeoutMillis()));
      }
    };
  }
}
