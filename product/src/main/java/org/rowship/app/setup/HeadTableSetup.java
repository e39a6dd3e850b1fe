package org.rowship.app.setup;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.coordination.membership.FallbackTable;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.topology.Office;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.IncompatibilityFinder;
import org.rowship.storage.catalog.SubscriptionChecks;
import org.rowship.storage.catalog.TokenResumption;
import org.rowship.storage.log.VersionVectorStore;

/** Starts a new network. The rows in the tables become the first copy. */
public record HeadTableSetup(NetworkConfig network) implements Installer.TableSetup {
  @Override
  public List<TableConfig> listExistingTables() {
    return network.tables();
  }

  @Override
  public void enableTables(Connection connection, ChangeId seed) throws SQLException {
    SubscriptionChecks checks = new SubscriptionChecks(connection, network.tables());
    IncompatibilityFinder.findObstacles(connection, network.tables())
        .addIncompatibilitys(
            network.topology().offices().stream()
                .flatMap(office -> checks.findObstacles(office).stream())
                .toList())
        .requireNoObstacles();
    ExistingTables.enableTables(connection, network.tables(), seed);
    Sql.execute(connection, "UPDATE rowship.local_state SET has_rows = true");
    TokenResumption.resumeTokens(connection);
    for (Office office : network.topology().offices()) {
      Sql.update(
          connection,
          "INSERT INTO rowship.office (id, name, parent_id, address) VALUES (?, ?, ?, ?)",
          office.id(),
          office.name(),
          office.parentId(),
          office.address());
      OfficeTable.insertSubscription(connection, office);
    }
    FallbackTable.storeInitialRows(connection, network.topology());
    VersionVectorStore.APPLIED.append(connection, VersionVector.of(seed));
    VersionVectorStore.LOG_START.append(connection, VersionVector.of(seed));
  }
}
