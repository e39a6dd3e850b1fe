package org.rowship.app.console;

import java.util.List;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Database;
import org.rowship.platform.routing.Endpoint;
import org.rowship.storage.catalog.TableEntry;

/** The tables to which a subscription applies. */
public final class ScopeEndpoint {
  private static final Endpoint<Request, Response> GET =
      new Endpoint<>("console/scopes", Request.class, Response.class);

  record Request() {}

  record Response(List<TableConfig> tables) {}

  private ScopeEndpoint() {}

  public static void register(AdminServer admin, Database database) {
    new ConsoleDatabase(admin, database)
        .register(
            GET,
            (connection, request) ->
                new Response(
                    TableEntry.readAll(connection).stream()
                        .map(TableEntry::config)
                        .filter(table -> !table.scope().isEmpty())
                        .toList()));
  }
}
