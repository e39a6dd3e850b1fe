package org.rowship.app.console;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.conflict.Conflict;
import org.rowship.operations.conflict.ConflictReader;
import org.rowship.operations.conflict.ConflictResolver;
import org.rowship.operations.conflict.ConflictResolver.Keep;
import org.rowship.operations.conflict.ResolutionPreview;
import org.rowship.platform.config.Json;
import org.rowship.platform.routing.Endpoint;

/** Previews and resolves conflicts. A resolution does only what its preview has shown. */
final class ResolutionEndpoints {
  private static final Endpoint<PreviewRequest, ResolutionPreview> PREVIEW =
      new Endpoint<>("console/preview", PreviewRequest.class, ResolutionPreview.class);
  private static final Endpoint<ResolveRequest, Json.Empty> RESOLVE =
      new Endpoint<>("console/resolve", ResolveRequest.class, Json.Empty.class);
  private static final Endpoint<MergeRequest, Json.Empty> MERGE =
      new Endpoint<>("console/merge", MergeRequest.class, Json.Empty.class);
  private static final Endpoint<BatchRequest, BatchResponse> RESOLVE_BATCH =
      new Endpoint<>("console/resolve-batch", BatchRequest.class, BatchResponse.class);

  record PreviewRequest(long conflictId, Keep keep) {}

  record ResolveRequest(
      long conflictId, Keep keep, @Nullable String winningChange, String digest) {}

  record MergeRequest(
      long conflictId,
      String winningChange,
      List<String> winnerColumns,
      List<String> loserColumns) {}

  record BatchRequest(Keep keep, Conflict.Filter filter, @Nullable Long after) {}

  record BatchResponse(
      ConflictResolver.Result result, int skippedCount, @Nullable String nextCursor) {}

  private ResolutionEndpoints() {}

  static void register(ConsoleDatabase console) {
    console.register(
        PREVIEW,
        (connection, request) ->
            new ConflictResolver(connection)
                .previewResolution(request.conflictId(), request.keep()));
    console.register(RESOLVE, ResolutionEndpoints::resolveConflict);
    console.register(MERGE, ResolutionEndpoints::mergeConflict);
    console.register(RESOLVE_BATCH, ResolutionEndpoints::resolveBatch);
  }

  private static Json.Empty resolveConflict(Connection connection, ResolveRequest request)
      throws SQLException {
    new ConflictResolver(connection)
        .resolveAsPreviewed(
            request.conflictId(), request.keep(), request.winningChange(), request.digest());
    return new Json.Empty();
  }

  private static Json.Empty mergeConflict(Connection connection, MergeRequest request)
      throws SQLException {
    new ConflictResolver(connection)
        .mergeSides(
            request.conflictId(),
            Objects.requireNonNull(request.winningChange(), "winning_change is missing"),
            request.winnerColumns(),
            request.loserColumns());
    return new Json.Empty();
  }

  /**
   * A batch has no preview of each row, so it keeps a loser only if that replaces nothing but the
   * edit that it lost to.
   */
  private static BatchResponse resolveBatch(Connection connection, BatchRequest request)
      throws SQLException {
    Conflict.Page page =
        new ConflictReader(connection)
            .readPage(request.filter(), request.after(), ConflictResolver.BATCH_SIZE);
    List<Long> ids =
        page.conflicts().stream()
            .filter(conflict -> request.keep() == Keep.WINNER || replacesOnlyItsWinner(conflict))
            .map(conflict -> Long.valueOf(conflict.conflictId()))
            .toList();
    return new BatchResponse(
        new ConflictResolver(connection).resolveIds(ids, request.keep()),
        page.conflicts().size() - ids.size(),
        page.nextCursor());
  }

  private static boolean replacesOnlyItsWinner(Conflict conflict) {
    return conflict.kind().equals("concurrent_edit")
        && !conflict.loserIsDelete()
        && !conflict.editedSince();
  }
}
