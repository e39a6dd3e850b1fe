package org.rowship.apply;

import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import org.rowship.core.change.Change;
import org.rowship.core.knowledge.Frontier;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.store.Arrival;

/** The work of one apply transaction. */
public interface ApplyJob {
  /** Returns what the office knows in addition once the transaction commits. */
  Knowledge getKnowledge();

  /** Returns what the origins of the changes had applied. */
  default Frontier getFrontier() {
    return Frontier.EMPTY;
  }

  Arrival getArrival(Change change);

  void apply(ApplyTransaction transaction)
      throws SQLException, InterruptedException, ExecutionException;
}
