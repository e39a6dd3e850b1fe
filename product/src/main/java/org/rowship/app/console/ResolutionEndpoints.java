package org.rowship.app.console;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.conflict.BulkResolver;
import org.rowship.operations.conflict.Conflict;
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
  private static final Endpoint<MergeRequest, ResolutionPreview> PREVIEW_MERGE =
      new Endpoint<>("console/merge-preview", MergeRequest.class, ResolutionPreview.class);
  private static final Endpoint<MergeRequest, Json.Empty> MERGE =
      new Endpoint<>("console/merge", MergeRequest.class, Json.Empty.class);
  private static final Endpoint<BatchRequest, BulkResolver.Batch> RESOLVE_BATCH =
      new Endpoint<>("console/resolve-batch", BatchRequest.class, BulkResolver.Batch.class);
  private static final Endpoint<IdRequest, BulkResolver.IdPage> LIST_IDS =
      new Endpoint<>("console/conflict-ids", IdRequest.class, BulkResolver.IdPage.class);

  record PreviewRequest(long conflictId, Keep keep) {}

  record ResolveRequest(
      long conflictId, Keep keep, @Nullable String winningChange, String digest) {}

  record MergeRequest(
      long conflictId,
      String winningChange,
      List<String> winnerColumns,
      List<String> loserColumns,
      @Nullable String digest) {
    ConflictResolver.Merge toMerge() {
      return new ConflictResolver.Merge(
          conflictId,
          Objects.requireNonNull(winningChange, "winning_change is missing"),
          winnerColumns,
          loserColumns);
    }
  }

  record IdRequest(Conflict.Filter filter, @Nullable Long after) {}

  record BatchRequest(Keep keep, Conflict.Filter filter, @Nullable Long after) {}

  private ResolutionEndpoints() {}

  static void register(ConsoleDatabase console) {
    console.register(
        PREVIEW,
        (connection, request) ->
            new ConflictResolver(connection)
                .previewResolution(request.conflictId(), request.keep()));
    console.register(RESOLVE, ResolutionEndpoints::resolveConflict);
    console.register(PREVIEW_MERGE, ResolutionEndpoints::previewMerge);
    console.register(MERGE, ResolutionEndpoints::mergeConflict);
    console.register(
        LIST_IDS,
        (connection, request) ->
            new BulkResolver(connection).findIds(request.filter(), request.after()));
    console.register(
        RESOLVE_BATCH,
        (connection, request) ->
            new BulkResolver(connection)
                .resolveBatch(
                    request.filter(),
                    request.after(),
                    request.keep(),
                    BulkResolver.Scope.UNEDITED_UPDATES));
  }

  private static Json.Empty resolveConflict(Connection connection, ResolveRequest request)
      throws SQLException {
    new ConflictResolver(connection)
        .resolveAsPreviewed(
            request.conflictId(), request.keep(), request.winningChange(), request.digest());
    return new Json.Empty();
  }

  private static ResolutionPreview previewMerge(Connection connection, MergeRequest request)
      throws SQLException {
    return new ConflictResolver(connection).previewMerge(request.toMerge());
  }

  private static Json.Empty mergeConflict(Connection connection, MergeRequest request)
      throws SQLException {
    new ConflictResolver(connection).mergeAsPreviewed(request.toMerge(), request.digest());
    return new Json.Empty();
  }
}
