package org.rowship.simulation;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.rowship.core.token.RecoveryReport;
import org.rowship.platform.config.Json;
import org.rowship.platform.routing.Router;

/**
 * Stands in for RPC, which has threads. Requests for recovery reports cross the production router
 * and links.
 */
final class ReportClient {
  private static final String REQUEST_TOPIC = "request";
  private static final String RESPONSE_TOPIC = "response";

  private final Router router;
  private final Random random;
  private final Map<Long, CompletableFuture<RecoveryReport>> calls = new HashMap<>();

  ReportClient(Router router, Random random) {
    this.router = router;
    this.random = random;
    router.subscribe(
        RESPONSE_TOPIC,
        (senderId, body) -> {
          CompletableFuture<RecoveryReport> call = calls.remove(Longs.fromByteArray(body));
          if (call != null) {
            call.complete(
                Json.decode(
                    Arrays.copyOfRange(body, Long.BYTES, body.length), RecoveryReport.class));
          }
        });
  }

  void serveReports(Supplier<RecoveryReport> reports) {
    router.subscribe(
        REQUEST_TOPIC,
        (senderId, callId) ->
            router.send(
                senderId, RESPONSE_TOPIC, Bytes.concat(callId, Json.encode(reports.get()))));
  }

  CompletableFuture<RecoveryReport> requestReport(int officeId) {
    long callId = random.nextLong();
    CompletableFuture<RecoveryReport> call = new CompletableFuture<>();
    calls.put(callId, call);
    router.send(officeId, REQUEST_TOPIC, Longs.toByteArray(callId));
    return call;
  }
}
