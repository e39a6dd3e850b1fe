package org.rowship.coordination.promotion;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.rowship.core.promotion.HeadConfirmation;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Endpoint;
import org.rowship.storage.catalog.TokenResumption;

/**
 * Collects the answers for a {@link HeadConfirmation}. Until it succeeds, the head office confirms
 * no receipt, and ships none of the grants that a successor may have repeated.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed request is repeated.
public final class HeadOfficeCheck {
  public static final Duration INTERVAL = Duration.ofMillis(50);

  private static final Endpoint<Boolean, Boolean> IS_DISK_CURRENT =
      new Endpoint<>("promotion/is-disk-current", Boolean.class, Boolean.class);
  private static final String SELECT_INVITED =
      "SELECT id FROM rowship.office EXCEPT SELECT office_id FROM rowship.office_release";
  private static final int MIN_FORMAT = 5;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private final PromotionContext context;
  private final HeadConfirmation confirmation = new HeadConfirmation();

  /** The offices that have answered, or have an open call. */
  private final Set<Integer> askedIds = ConcurrentHashMap.newKeySet();

  private volatile boolean isFinished;

  HeadOfficeCheck(PromotionContext context) {
    this.context = context;
    isFinished = !context.replication().isHeadOffice();
    context
        .rpc()
        .register(
            IS_DISK_CURRENT,
            (senderId, unused) ->
                context
                    .pool()
                    .call(
                        connection ->
                            Sql.queryBoolean(
                                connection,
                                "SELECT rowship.are_tokens_usable() OR EXISTS (TABLE rowship.current_disk) OR NOT (SELECT has_rows FROM rowship.local_state)")));
  }

  /** One thread calls this periodically. */
  public void runOnce() throws SQLException {
    if (isFinished) {
      return;
    }
    context.guard().getReadyPeerFormats().forEach(this::requestAnswer);
    confirmation.setInvitedIds(
        context.pool().call(connection -> Sql.queryInts(connection, SELECT_INVITED)));
    boolean isConfirmed = confirmation.isConfirmed(context.replication().getTopology());
    if (isConfirmed) {
      context.pool().run(TokenResumption::confirmHead);
    }
    isFinished = context.pool().call(TokenResumption::isHeadConfirmed);
    if (isConfirmed || isFinished) {
      context.guard().allowShipping();
    }
  }

  /** The peer has learned the markers, so it knows if it has lost some of its own. */
  private void requestAnswer(int peerId, int formatVersion) {
    if (formatVersion < MIN_FORMAT) {
      confirmation.recordAnswer(peerId, /* isDiskCurrent= */ true);
    } else if (askedIds.add(peerId)) {
      context
          .rpc()
          .callAsync(peerId, IS_DISK_CURRENT, true, CALL_TIMEOUT)
          .whenComplete(
              (isDiskCurrent, failure) -> {
                if (failure == null) {
                  confirmation.recordAnswer(peerId, isDiskCurrent);
                } else {
                  askedIds.remove(peerId);
                }
              });
    }
  }

  List<String> describeProblems() {
    Topology topology = context.replication().getTopology();
    List<Integer> awaitedIds = confirmation.getAwaitedIds(topology);
    return isFinished || awaitedIds.isEmpty()
        ? List.of()
        : List.of(
            "only restored offices have connected since its database started, so it may have been replaced; it withholds receipts, and with protected tables all changes, until %s connects or you run 'rowship office vouch'"
                .formatted(
                    awaitedIds.stream()
                        .map(topology::getName)
                        .collect(Collectors.joining(" or "))));
  }
}
