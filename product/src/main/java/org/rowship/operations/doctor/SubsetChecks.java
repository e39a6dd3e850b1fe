package org.rowship.operations.doctor;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.TableConfig;
import org.rowship.storage.catalog.SubscriptionChecks;
import org.rowship.storage.catalog.SubsetStore;
import org.rowship.storage.catalog.TableEntry;

/** Checks the subscriptions against the membership and the scopes, in a network that has any. */
final class SubsetChecks {
  private SubsetChecks() {}

  static List<Check> checkSubsets(Connection connection, int officeId) throws SQLException {
    List<Check> checks = new ArrayList<>();
    if (!SubsetStore.isInUse(connection)) {
      return checks;
    }
    List<TableConfig> tables = TableEntry.filterUserTables(TableEntry.readAll(connection));
    List<String> scopes =
        tables.stream()
            .filter(table -> !table.scope().isEmpty())
            .map(table -> "%s (%s)".formatted(table.name(), table.scope()))
            .toList();
    Subscription installed = SubsetStore.readLocalSubscription(connection);
    checks.add(
        Check.recommend(
            "scopes",
            !scopes.isEmpty() || !installed.isPartial(),
            "at least one, for the subscription to take effect",
            scopes.isEmpty() ? "none, so each office holds all rows" : String.join(", ", scopes),
            "add a table with 'rowship table add TABLE --scope COLUMN'"));
    SubscriptionChecks valueChecks = new SubscriptionChecks(connection, tables);
    for (Office office : OfficeTable.readOffices(connection)) {
      if (office.id() == officeId) {
        checks.add(
            Check.require(
                "subscription",
                installed.equals(office.subscription()),
                office.subscription() + ", as in the membership",
                installed.toString(),
                "rebuild this office from an invitation"));
      }
      List<String> values = valueChecks.findUnmatchableValues(office.subscription().getValues());
      if (!office.retired() && !values.isEmpty()) {
        checks.add(
            Check.recommend(
                "subscription of " + office.name(),
                false,
                "integers, like every scope column",
                "no row can match " + String.join(",", values),
                "invite a new office with the right values, and retire this one"));
      }
    }
    return checks;
  }
}
