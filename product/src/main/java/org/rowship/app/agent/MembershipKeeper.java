package org.rowship.app.agent;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.MembershipCache;
import org.rowship.coordination.membership.MembershipFiles;
import org.rowship.coordination.promotion.PromotionFile;
import org.rowship.coordination.recovery.LocationGuard;
import org.rowship.coordination.recovery.PromotionGuard;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.MembershipState;
import org.rowship.core.topology.OfficeKey;
import org.rowship.core.topology.TreeConfirmation.State;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.pki.OfficeCredentials;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.Marks;

/** Connects an office's {@link MembershipState} with its database, its files and the clock. */
final class MembershipKeeper {
  final MembershipState state;
  final PromotionFile promotionFile;

  private final OfficeDirectory directory;
  private final MembershipFiles files;
  private final JvmProfileUpdater profileUpdater;
  private final MembershipCache cache = new MembershipCache();
  private final Marks marks;
  private final AppliedVersionVector applied;
  private final Stopwatch uptime = Stopwatch.createUnstarted();
  private final CompletableFuture<Void> confirmation = new CompletableFuture<>();
  private final Supplier<FallbackRow> configuredFallbackRow =
      Suppliers.memoize(this::computeConfiguredFallbackRow);
  private OfficeKey ownKey;
  private @Nullable FallbackRow savedFallbackRow;

  MembershipKeeper(
      OfficeDirectory directory, Marks marks, AppliedVersionVector applied, Connection connection)
      throws SQLException {
    this.directory = directory;
    this.marks = marks;
    this.applied = applied;
    files = new MembershipFiles(directory.getPath());
    profileUpdater = new JvmProfileUpdater(directory);
    state =
        new MembershipState(
            directory.getOfficeId(),
            directory.getNetwork().topology(),
            files.read().forDatabase(applied.hasRows()));
    promotionFile = new PromotionFile(directory.getPath(), state);
    state.recordPromotions(PromotionGuard.readCheckedPromotions(connection));
    ownKey = readOwnKey();
    savedFallbackRow = files.readFallbackRow().orElse(null);
    readRows(connection);
  }

  /** Completes once this office admits its children. */
  CompletableFuture<Void> getConfirmation() {
    return confirmation;
  }

  /** An office without children only waits for its parent, which the status shows anyway. */
  List<String> getWaitObstacles() {
    int officeId = directory.getOfficeId();
    boolean isLeaf =
        state.get().getNeighborIds(officeId).equals(List.of(state.get().getParentId(officeId)));
    return isLeaf ? List.of() : Stream.ofNullable(state.describeUnconfirmedTree()).toList();
  }

  /** One thread calls this, from the time when the office accepts connections. */
  void refresh(Connection connection) throws SQLException {
    if (!uptime.isRunning()) {
      uptime.start();
    }
    readRows(connection);
    state.setElapsedTime(uptime.elapsed());
    if (!confirmation.isDone()) {
      if (state.getSaved().confirmation() == State.MISSING
          && files.readConfirmation() == State.CONFIRMED) {
        state.confirmTree();
      }
      if (state.describeUnconfirmedTree() == null) {
        confirmation.complete(null);
      }
    }
  }

  private void readRows(Connection connection) throws SQLException {
    VersionVector changes = applied.get();
    cache.refreshRows(connection);
    state.setStoredRows(
        cache.getOfficeRows(), changes, peerId -> marks.get(peerId).versionVector());
    files.write(state.getSaved());
    updateFallbacks();
    if (applied.hasRows()) {
      profileUpdater.updateProfile(state.get());
    }
    promotionFile.tryStore();
    if (state.findNewerKey(ownKey) != null) {
      // `rowship join --keep-database` replaces the key beside a running agent.
      ownKey = readOwnKey();
      if (state.findNewerKey(ownKey) != null) {
        LocationGuard.haltReplacedServer(connection, directory);
      }
    }
  }

  /** Until its first copy, a new office dials the fallbacks that its network file implies. */
  private void updateFallbacks() {
    int officeId = directory.getOfficeId();
    Fallbacks fallbacks = cache.getFallbacks().addSavedRow(savedFallbackRow);
    FallbackRow ownRow = fallbacks.getCurrentRow(officeId);
    if (ownRow.id() != 0) {
      savedFallbackRow = ownRow;
      files.writeFallbackRow(ownRow);
    } else if (!applied.hasRows()) {
      fallbacks = fallbacks.addSavedRow(configuredFallbackRow.get());
    }
    state.setFallbacks(fallbacks);
  }

  private FallbackRow computeConfiguredFallbackRow() {
    return FallbackRules.addDefaults(directory.getNetwork().topology())
        .fallbacks()
        .getCurrentRow(directory.getOfficeId());
  }

  private OfficeKey readOwnKey() {
    try {
      return OfficeCredentials.read(directory.getTlsDirectory()).getOfficeKey();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
