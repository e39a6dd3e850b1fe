package org.rowship.coordination.token;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.rowship.core.token.ResumptionState;
import org.rowship.core.token.TokenMessage;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;

/** The stored state of a {@link Suspension}, for the database's current incarnation. */
public interface ResumptionStore {
  /** Deletes the states and watermarks of earlier incarnations. */
  void deleteEarlierStates() throws SQLException;

  ResumptionState readState() throws SQLException;

  /** An empty list resumes the tokens. Tokens that are resumed stay so. */
  void writePendingIds(List<Integer> pendingIds) throws SQLException;

  /** Makes the tokens usable despite the pending offices, which must be stored. */
  void writeFenced() throws SQLException;

  void writeCaughtUp() throws SQLException;

  void writeWatermark(TokenMessage.Watermark watermark) throws SQLException;

  /** Durably makes the guard refuse each protected write. */
  void writeRetirement() throws SQLException;

  Optional<Topology> readTopology() throws SQLException;

  List<OfficeMove> readMoves() throws SQLException;

  Set<Long> readSettledMoveIds() throws SQLException;

  void writeSettledMoveId(long moveId) throws SQLException;
}
