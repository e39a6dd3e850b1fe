package org.rowship.app.console;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.conflict.Conflict;
import org.rowship.operations.conflict.ConflictReader;
import org.rowship.operations.conflict.ConflictResolver;
import org.rowship.platform.admin.Access;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.database.Database;
import org.rowship.platform.routing.Endpoint;

/** The console's conflict browser. Each request has its own connection, so none is kept open. */
public final class ConflictEndpoints {
  private static final int PAGE_SIZE = 50;
  private static final Endpoint<ListRequest, ListResponse> LIST =
      new Endpoint<>("console/conflicts", ListRequest.class, ListResponse.class);
  private static final Endpoint<Long, Conflict.Comparison> SHOW =
      new Endpoint<>("console/conflict", Long.class, Conflict.Comparison.class);
  private static final Endpoint<ResolveRequest, ConflictResolver.Result> RESOLVE =
      new Endpoint<>("console/resolve", ResolveRequest.class, ConflictResolver.Result.class);

  private final Database database;

  record ListRequest(Conflict.Filter filter, @Nullable Long after) {}

  record ListResponse(Conflict.Page page, List<String> tables) {}

  /** Without {@code ids}, it selects the next batch that matches {@code filter}. */
  record ResolveRequest(
      ConflictResolver.Keep keep,
      @Nullable List<Long> ids,
      Conflict.Filter filter,
      @Nullable Long after) {}

  private ConflictEndpoints(Database database) {
    this.database = database;
  }

  public static void register(AdminServer admin, Database database) {
    ConflictEndpoints endpoints = new ConflictEndpoints(database);
    admin.register(LIST, Access.CONSOLE, endpoints::listConflicts);
    admin.register(SHOW, Access.CONSOLE, endpoints::showConflict);
    admin.register(RESOLVE, Access.CONSOLE, endpoints::resolveConflicts);
  }

  private ListResponse listConflicts(ListRequest request) throws SQLException {
    try (Connection connection = database.connect()) {
      ConflictReader reader = new ConflictReader(connection);
      return new ListResponse(
          reader.readPage(request.filter(), request.after(), PAGE_SIZE), reader.listTables());
    }
  }

  private Conflict.Comparison showConflict(long conflictId) throws SQLException {
    try (Connection connection = database.connect()) {
      return new ConflictReader(connection).readComparison(conflictId);
    }
  }

  private ConflictResolver.Result resolveConflicts(ResolveRequest request) throws SQLException {
    try (Connection connection = database.connect()) {
      ConflictResolver resolver = new ConflictResolver(connection);
      return request.ids() == null
          ? resolver.resolveMatching(request.filter(), request.after(), request.keep())
          : resolver.resolveIds(request.ids(), request.keep());
    }
  }
}
