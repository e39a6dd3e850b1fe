package org.rowship.coordination.membership;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.MembershipRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.ScopeChecks;
import org.rowship.storage.catalog.Table;

/** Makes one change to {@code rowship.office}. The head office's database serializes them. */
public final class MembershipEditor {
  /** The outcome of a move. */
  public record Move(String office, String oldParent, String newParent, boolean dryRun) {}

  /**
   * The outcome of a retirement.
   *
   * @param tokenCount the rows whose token the office holds, as far as the head office knows
   */
  public record Retirement(
      String office, long tokenCount, boolean acceptsLateEdits, boolean dryRun) {}

  /** An office's fallbacks after a change. */
  public record FallbackChange(
      String office, List<String> fallbacks, boolean isDefault, boolean standby, boolean dryRun) {}

  private final Connection connection;
  private final boolean isDryRun;
  private final Topology topology;

  /** Starts a transaction on {@code connection} that excludes other membership changes. */
  public MembershipEditor(Connection connection, boolean isDryRun) throws SQLException {
    this.connection = connection;
    this.isDryRun = isDryRun;
    connection.setAutoCommit(false);
    Sql.execute(connection, "LOCK TABLE rowship.office IN SHARE ROW EXCLUSIVE MODE");
    topology =
        OfficeTable.readTopology(connection)
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "this office does not have its first copy of the rows; try again later"));
    if (Sql.queryBoolean(
        connection, "SELECT rowship.get_office_id() <> ?", topology.getHead().id())) {
      throw new IllegalArgumentException(
          "run this command at the head office, " + topology.getHead().name());
    }
    OfficeTable.checkNotReplaced(connection);
  }

  public Topology getTopology() {
    return topology;
  }

  /** Adds {@code offices} with their rows of {@code fallbacks}. The caller has checked both. */
  public void addOffices(List<Office> offices, Fallbacks fallbacks) throws SQLException {
    List<FallbackRow> rows =
        fallbacks.getRows().stream()
            .filter(row -> offices.stream().anyMatch(office -> office.id() == row.officeId()))
            .toList();
    // An added office counts as outdated, so the releases are checked first.
    if (!rows.isEmpty()) {
      checkFallbackReleases();
    }
    if (offices.stream().anyMatch(Office::isPartial)) {
      ScopeChecks.checkReleases(connection, "a subscription");
    }
    for (Office office : offices) {
      OfficeTable.insertOffice(connection, office);
    }
    FallbackTable.insertRows(connection, rows);
    endTransaction();
  }

  public Move moveOffice(String officeName, String parentName) throws SQLException {
    Office office = getOffice(officeName);
    Office parent = getOffice(parentName);
    MembershipRules.checkMove(topology, office, parent);
    Sql.update(
        connection,
        "UPDATE rowship.office SET parent_id = ? WHERE id = ? AND parent_id <> ?",
        parent.id(),
        office.id(),
        parent.id());
    if (office.parentId() != parent.id()) {
      OfficeTable.insertMove(connection, office.id(), office.parentId(), parent.id());
    }
    endTransaction();
    return new Move(officeName, topology.getName(office.parentId()), parentName, isDryRun);
  }

  /** Can be repeated to change {@code acceptsLateEdits}. */
  public Retirement retireOffice(String officeName, boolean acceptsLateEdits) throws SQLException {
    Office office = getOffice(officeName);
    MembershipRules.checkRetirement(topology, office);
    long tokenCount = 0;
    for (Table table : CatalogReader.readCatalog(connection).getTables()) {
      if (table.token()) {
        tokenCount +=
            Sql.queryLong(
                connection,
                "SELECT count(*) FROM " + table.name() + " WHERE _token_holder = ?",
                office.id());
      }
    }
    Sql.update(
        connection,
        "UPDATE rowship.office SET retired = true, accepts_late_edits = ? WHERE id = ?",
        acceptsLateEdits,
        office.id());
    if (!office.retired()) {
      OfficeTable.insertMove(connection, office.id(), office.parentId(), Office.NONE);
    }
    // An acceptance deletes only the refusals that it knows, and each refusal is a new row.
    Sql.update(
        connection,
        "DELETE FROM rowship.office_move WHERE office_id = ? AND " + OfficeTable.IS_REFUSAL,
        office.id());
    if (!acceptsLateEdits) {
      OfficeTable.insertMove(connection, office.id(), Office.NONE, Office.NONE);
    }
    endTransaction();
    return new Retirement(officeName, tokenCount, acceptsLateEdits, isDryRun);
  }

  /** Sets the fallbacks of an office. With null {@code fallbackNames}, it gets the default ones. */
  public FallbackChange setFallbacks(String officeName, @Nullable List<String> fallbackNames)
      throws SQLException {
    Office office = getOffice(officeName);
    List<Office> fallbacks =
        fallbackNames == null ? List.of() : fallbackNames.stream().map(this::getOffice).toList();
    FallbackRules.checkFallbacks(topology, office, fallbacks);
    FallbackRow row =
        fallbackNames == null
            ? FallbackRow.ofDefault(office.id())
            : FallbackRow.ofList(office.id(), fallbacks.stream().map(Office::id).toList());
    FallbackRules.checkAddresses(topology, row);
    return storeFallbackRow(row.withStandby(topology.isStandby(office.id())));
  }

  public FallbackChange setStandby(String officeName, boolean isStandby) throws SQLException {
    Office office = getOffice(officeName);
    if (isStandby) {
      FallbackRules.checkStandby(topology, office);
      FallbackRules.checkAddresses(topology, FallbackRow.ofDefault(office.id()).withStandby(true));
    }
    return storeFallbackRow(topology.fallbacks().getCurrentRow(office.id()).withStandby(isStandby));
  }

  void storeDefaultFallbacks() throws SQLException {
    endTransaction();
  }

  private void checkFallbackReleases() throws SQLException {
    List<String> outdatedNames = FallbackTable.readOutdatedOffices(connection);
    if (!outdatedNames.isEmpty()) {
      throw new IllegalArgumentException(
          "fallbacks need release 0.4.0 at every office; upgrade, join or retire "
              + String.join(", ", outdatedNames));
    }
  }

  private FallbackChange storeFallbackRow(FallbackRow row) throws SQLException {
    checkFallbackReleases();
    int officeId = row.officeId();
    FallbackTable.insertRows(
        connection,
        List.of(row.withRevision(topology.fallbacks().getCurrentRow(officeId).revision() + 1)));
    FallbackTable.storeDefaults(connection);
    Topology changed = OfficeTable.readTopology(connection).orElseThrow();
    endTransaction();
    return new FallbackChange(
        changed.getName(officeId),
        changed.getFallbackIds(officeId).stream().map(changed::getName).toList(),
        row.isDefault(),
        row.isStandby(),
        isDryRun);
  }

  private Office getOffice(String name) {
    Office office = topology.findOffice(name);
    if (office == null) {
      throw new IllegalArgumentException("there is no office '" + name + "'");
    }
    return office;
  }

  private void endTransaction() throws SQLException {
    FallbackTable.storeDefaults(connection);
    if (isDryRun) {
      connection.rollback();
    } else {
      connection.commit();
    }
  }
}
