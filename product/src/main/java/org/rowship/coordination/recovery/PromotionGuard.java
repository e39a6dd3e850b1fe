package org.rowship.coordination.recovery;

import com.google.common.collect.Maps;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.promotion.UnacceptedHistory;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.Message;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Promotion;
import org.rowship.core.topology.Promotions;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.HistoryCheck;
import org.rowship.replication.ship.LinkException;
import org.rowship.replication.ship.MarkerExchange;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.catalog.TokenResumption;

/**
 * Halts an office with an {@link UnacceptedHistory}, ahead of the other history checks. It checks
 * when a session starts, and no link works between the news of a promotion and the next session.
 */
public final class PromotionGuard implements HistoryCheck {
  private final HistoryCheck next;
  private final Replication office;
  private final ConnectionPool pool;
  private final Promotions initialPromotions;
  private final int initialHeadId;
  private final UnacceptedHistory unaccepted;
  private final Set<Integer> sessionPeerIds = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Integer> formatsByPeerId = new ConcurrentHashMap<>();
  private final Set<Integer> readyPeerIds = ConcurrentHashMap.newKeySet();
  private volatile boolean isShippingAllowed;

  /** No link may be open yet. {@code connection} is used only here. */
  public PromotionGuard(
      HistoryCheck next, Replication office, ConnectionPool pool, Connection connection)
      throws SQLException {
    this.next = next;
    this.office = office;
    this.pool = pool;
    initialPromotions = new Promotions(office.getPromotions().listCommitted());
    initialHeadId = office.getTopology().getHead().id();
    isShippingAllowed =
        !office.isHeadOffice()
            || !office.hasRows()
            || TokenResumption.isHeadConfirmed(connection)
            || !Sql.queryBoolean(
                connection,
                "SELECT EXISTS (SELECT FROM rowship.replicated_table WHERE token AND relation::text NOT LIKE 'rowship.%')");
    Promotions checked = readCheckedPromotions(connection);
    unaccepted =
        office.hasRows()
            ? UnacceptedHistory.find(
                office.getOfficeId(),
                initialPromotions,
                checked,
                office.getLoggedVersionVector().union(office.getAppliedVersionVector()),
                MigrationProgress.read(connection).maxReceived())
            : UnacceptedHistory.NONE;
    if (unaccepted.isEmpty() && !checked.equals(initialPromotions)) {
      Sql.update(
          connection,
          "WITH earlier AS (DELETE FROM rowship.checked_promotion) INSERT INTO rowship.checked_promotion VALUES (?)",
          (Object) Json.encode(initialPromotions));
    }
  }

  public static Promotions readCheckedPromotions(Connection connection) throws SQLException {
    return Sql.queryFirst(
            connection,
            "TABLE rowship.checked_promotion",
            row -> Json.decode(row.getBytes(1), Promotions.class))
        .orElse(Promotions.NONE);
  }

  /** Returns the head office with which the session has started. */
  public int getInitialHeadId() {
    return initialHeadId;
  }

  /** Returns whether the session must end, because its services have fixed the head office. */
  public boolean isSessionOutdated() {
    Promotions promotions = office.getPromotions();
    List<Promotion> committed =
        promotions.attempts().isEmpty() ? List.of() : promotions.listCommitted();
    return !committed.equals(initialPromotions.attempts())
        || office.getTopology().getHead().id() != initialHeadId;
  }

  /** Returns whether a link to {@code peerId} can still append to the log. */
  public boolean hasSession(int peerId) {
    return office.getConnectedIds().contains(peerId) || sessionPeerIds.contains(peerId);
  }

  @Override
  public void checkHello(int peerId, Message.Hello hello, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    checkSession();
    if (!unaccepted.isEmpty()) {
      haltOffice(peerId, hello);
    }
    next.checkHello(peerId, hello, mark);
    formatsByPeerId.put(peerId, hello.formatVersion());
  }

  /**
   * A head office that may have been replaced ships nothing, because it can have unshipped grants.
   */
  @Override
  public boolean mayShip(int peerId) {
    readyPeerIds.add(peerId);
    return isShippingAllowed && next.mayShip(peerId);
  }

  public void allowShipping() {
    isShippingAllowed = true;
  }

  /** Returns the format of each peer whose link is ready to ship. */
  public Map<Integer, Integer> getReadyPeerFormats() {
    return Map.copyOf(Maps.filterKeys(formatsByPeerId, readyPeerIds::contains));
  }

  private void haltOffice(int peerId, Message.Hello hello) throws SQLException {
    String cause =
        unaccepted.hasMigration()
            ? "this office has a migration that the old head office shipped after it was replaced; copy out the edits that only this office has, and rebuild it"
            : "this office has changes that the old head office shipped after it was replaced, which can include grants of tokens";
    if (!hello.hasRows() || !unaccepted.isLackedBy(hello.logged())) {
      throw new LinkException(cause);
    }
    Halt halt =
        new Halt(
            Halt.Kind.ROLLBACK,
            cause,
            office.getOrigin(),
            hello.logged(),
            peerId,
            new Halt.Fork(Office.NONE, VersionVector.EMPTY));
    pool.run(halt::write);
    throw halt.toException();
  }

  @Override
  public void checkOpenLink(int peerId) {
    checkSession();
    next.checkOpenLink(peerId);
  }

  private void checkSession() {
    if (isSessionOutdated()) {
      throw new LinkException("the head office has changed");
    }
  }

  @Override
  public History readHistory(int peerId) throws SQLException {
    sessionPeerIds.add(peerId);
    return next.readHistory(peerId);
  }

  @Override
  public void recordClosedLink(int peerId) {
    sessionPeerIds.remove(peerId);
    readyPeerIds.remove(peerId);
    next.recordClosedLink(peerId);
  }

  @Override
  public void captureEarlierOrigins() throws InterruptedException, ExecutionException {
    next.captureEarlierOrigins();
  }

  @Override
  public @Nullable MarkerExchange getMarkerExchange(int peerId) {
    return next.getMarkerExchange(peerId);
  }

  @Override
  public void recordOpenedLink(int peerId) throws SQLException {
    next.recordOpenedLink(peerId);
  }

  @Override
  public void checkFirstCopy(int peerId, VersionVector received) {
    next.checkFirstCopy(peerId, received);
  }

  @Override
  public void checkUnsentChanges(int peerId, CounterSet counters) {
    next.checkUnsentChanges(peerId, counters);
  }
}
