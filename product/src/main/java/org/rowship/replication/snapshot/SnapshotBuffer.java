package org.rowship.replication.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.ScopeIndex;
import org.rowship.core.subset.Scope;
import org.rowship.core.subset.TableScopes;

/** Collects one thread's changes, and passes each output those that its subscription holds. */
final class SnapshotBuffer {
  private final List<SnapshotOutput> outputs;
  private final TableScopes scopes;
  private final List<Change> changes = new ArrayList<>();
  private long byteCount;

  /** {@code outputs} has a single output without a subscription, or only outputs with one. */
  SnapshotBuffer(List<SnapshotOutput> outputs, TableScopes scopes) {
    this.outputs = outputs;
    this.scopes = change -> Objects.requireNonNullElse(scopes.findScope(change), Scope.SHARED);
  }

  void addChange(Change change) throws InterruptedException {
    changes.add(change);
    byteCount += change.getByteCount();
    if (byteCount > BlockCodec.TARGET_BYTES) {
      flush();
    }
  }

  void flush() throws InterruptedException {
    if (outputs.get(0).getSubscription().isPartial()) {
      ScopeIndex index = new ScopeIndex(changes, scopes);
      for (SnapshotOutput output : outputs) {
        output.addChanges(index.selectChanges(output.getSubscription()));
      }
    } else {
      outputs.get(0).writeBlock(changes);
    }
    changes.clear();
    byteCount = 0;
  }
}
