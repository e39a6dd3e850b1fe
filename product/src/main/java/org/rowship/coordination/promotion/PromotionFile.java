package org.rowship.coordination.promotion;

import java.io.IOException;
import java.nio.file.Path;
import org.rowship.core.topology.MembershipState;
import org.rowship.core.topology.Promotions;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.PrivateFiles;
import org.rowship.platform.config.StateFile;

/** Keeps the known promotions in an office's directory, which a restore of its database leaves. */
public final class PromotionFile {
  private final Path path;
  private final StateFile<Promotions> file;
  private final MembershipState membership;
  private Promotions durable = Promotions.NONE;

  /** Passes the stored promotions to {@code membership}. */
  public PromotionFile(Path directory, MembershipState membership) {
    this.membership = membership;
    path = directory.resolve(OfficeDirectory.PROMOTIONS_FILE);
    file = new StateFile<>(path, Promotions.class);
    file.read().ifPresent(membership::recordPromotions);
  }

  /** Stores what neighbors have told. A failure is only logged. */
  public synchronized void tryStore() {
    if (!membership.getPromotions().attempts().isEmpty()) {
      file.write(membership.getPromotions());
    }
  }

  /** Stores {@code promotions} durably, and only then makes them known. */
  synchronized void recordPromotions(Promotions promotions) throws IOException {
    Promotions merged = membership.getPromotions().merge(promotions);
    if (!merged.equals(durable)) {
      PrivateFiles.writeBytes(path, Json.encode(merged));
      durable = merged;
    }
    membership.recordPromotions(merged);
  }
}
