package org.rowship.replication.exchange;

import org.rowship.core.shipping.TransferProgress;

/** Follows the progress of a {@link TableExchange}, and can end it while it is delayed. */
public interface ExchangeObserver {
  default void startPhase(TransferProgress.Phase phase) {}

  /** Is called about once a second while the exchange waits for {@code cause}. */
  void reportDelay(String cause) throws ExchangeRefusedException;
}
