package org.rowship.operations.status;

import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import org.rowship.platform.admin.Access;
import org.rowship.platform.admin.AdminResponse;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.Json;
import org.rowship.platform.task.TaskGroup;

/**
 * Serves the output of {@code rowship status}, followed by its exit code, so that {@code
 * bin/rowship} can be polled without starting a JVM.
 */
public final class LauncherEndpoints {
  private LauncherEndpoints() {}

  /** Serves both formats until {@code tasks} is closed. */
  public static void register(AdminServer admin, StatusService service, TaskGroup tasks) {
    tasks.register(
        admin.registerGet(
            "/launcher/status.txt",
            Access.ADMIN,
            () -> createResponse(service, StatusText::formatStatus)));
    tasks.register(
        admin.registerGet(
            "/launcher/status.json",
            Access.ADMIN,
            () ->
                createResponse(
                    service, Json.MAPPER.writerWithDefaultPrettyPrinter()::writeValueAsString)));
  }

  private static AdminResponse createResponse(
      StatusService service, AdminServer.Handler<NetworkStatus, String> formatter)
      throws Exception {
    NetworkStatus status = service.getStatus(StatusRequest.ONCE);
    String body =
        formatter.handle(status).stripTrailing() + "\nexit code " + status.severity().getExitCode();
    return new AdminResponse(
        HttpURLConnection.HTTP_OK,
        "text/plain; charset=utf-8",
        body.getBytes(StandardCharsets.UTF_8));
  }
}
