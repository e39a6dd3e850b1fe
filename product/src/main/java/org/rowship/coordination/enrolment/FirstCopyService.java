package org.rowship.coordination.enrolment;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.Json;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.OfficeProgress;
import org.rowship.replication.snapshot.FirstCopyFile.Manifest;
import org.rowship.replication.snapshot.SnapshotSender;

/**
 * The agent's endpoints for a first copy that travels as a file. The file only replaces the chunks
 * of an ordinary snapshot transfer. The header, and so each decision to merge, comes over the link.
 */
public final class FirstCopyService {
  /** Takes the name of a child. */
  public static final Endpoint<String, Manifest> EXPORT =
      new Endpoint<>("first-copy/export", String.class, Manifest.class);

  public static final Endpoint<String, Json.Empty> DISCARD =
      new Endpoint<>("first-copy/discard", String.class, Json.Empty.class);

  /** Takes a payload ID, and asks the parent. It is unavailable without a response. */
  public static final Endpoint<Long, Verdict> CHECK =
      new Endpoint<>("first-copy/check", Long.class, Verdict.class);

  /** Reconnects to the parent, because only a hello states the stored chunks. */
  public static final Endpoint<Json.Empty, Json.Empty> RESUME =
      new Endpoint<>("first-copy/resume", Json.Empty.class, Json.Empty.class);

  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(15);

  private final OfficeProgress office;
  private final SnapshotSender sender;

  /** {@code obstacle} is null if the parent would use the export. */
  public record Verdict(@Nullable String obstacle) {}

  public FirstCopyService(OfficeProgress office, SnapshotSender sender) {
    this.office = office;
    this.sender = sender;
  }

  /** Serves until {@code tasks} is closed. {@code linkCloser} takes the ID of a peer. */
  public void start(Rpc rpc, AdminServer admin, IntConsumer linkCloser, TaskGroup tasks) {
    rpc.register(
        CHECK, (peerId, payloadId) -> new Verdict(sender.findExportObstacle(peerId, payloadId)));
    tasks.register(admin.register(EXPORT, this::exportFirstCopy));
    tasks.register(
        admin.register(
            DISCARD,
            name -> {
              sender.discardExport(getOffice(name).id());
              return new Json.Empty();
            }));
    tasks.register(admin.register(CHECK, payloadId -> askParent(rpc, payloadId)));
    tasks.register(
        admin.register(
            RESUME,
            request -> {
              linkCloser.accept(office.getRoute().getUplinkId());
              return new Json.Empty();
            }));
  }

  private Office getOffice(String name) {
    return Registrar.checkActive(office.getTopology().findOffice(name), name);
  }

  private Manifest exportFirstCopy(String name) throws SQLException, InterruptedException {
    Topology topology = office.getTopology();
    Office child = getOffice(name);
    if (child.parentId() == Office.NONE) {
      throw new IllegalArgumentException(
          name + " is the head office, which gets a first copy only over its links");
    } else if (child.parentId() != office.getOfficeId()) {
      throw new IllegalArgumentException(
          "run this command at %s, the parent of %s"
              .formatted(topology.getName(child.parentId()), name));
    }
    SnapshotHeader header = sender.exportFirstCopy(child.id(), child.subscription());
    return new Manifest(
        office.getOfficeId(),
        child.id(),
        name,
        child.subscription(),
        header.rowCount(),
        header.chunkedPayload());
  }

  private Verdict askParent(Rpc rpc, long payloadId) throws IOException, InterruptedException {
    try {
      return rpc.call(office.getParentId(), CHECK, payloadId, CHECK_TIMEOUT);
    } catch (RpcException e) {
      throw AdminException.createUnavailable(String.valueOf(e.getMessage()));
    }
  }
}
