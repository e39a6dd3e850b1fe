package org.rowship.replication.apply;

import java.sql.SQLException;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.SqlStates;

/** A change has overtaken its base, for which a replica trigger would then never fire. */
final class MissingBaseException extends SQLException {
  private static final long serialVersionUID = 1L;

  MissingBaseException(String tableName, ChangeId base) {
    super(
        "a change of %s, which has a replica trigger, waits for its base from the office with ID %s"
            .formatted(tableName, base.getOfficeId()),
        SqlStates.SERIALIZATION_FAILURE);
  }
}
