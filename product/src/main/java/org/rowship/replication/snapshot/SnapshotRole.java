package org.rowship.replication.snapshot;

import org.rowship.core.change.Change;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.version.ChangeId;

/**
 * What a change in a snapshot transfer stands for. Such a change has no base, so that field carries
 * the role. The heads and missing bases of one row are consecutive.
 */
enum SnapshotRole {
  HEAD(0),
  MISSING_BASE(1),
  SUPERSEDED_LOSER(2);

  private final int number;

  SnapshotRole(int number) {
    this.number = number;
  }

  static SnapshotRole of(Change change) {
    for (SnapshotRole role : values()) {
      if (change.base().origin() == 0 && change.base().counter() == role.number) {
        return role;
      }
    }
    throw new MalformedDataException("a state transfer has the unknown role " + change.base());
  }

  Change assignTo(Change change) {
    return change.withBase(new ChangeId(0, number));
  }
}
