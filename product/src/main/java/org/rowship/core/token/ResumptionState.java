package org.rowship.core.token;

/** How much an office has recovered since its database started, in ascending order. */
public enum ResumptionState {
  SUSPENDED,
  /** The tokens are usable behind a {@link TokenFence}, but it may lack own changes. */
  FENCED,
  /** It has its own changes. Only those move its tokens away, so the tokens are usable. */
  RESUMED,
  /** It also has each change that it had relayed, so a restored neighbor can rely on it. */
  CAUGHT_UP;

  public boolean hasOwnChanges() {
    return this == RESUMED || this == CAUGHT_UP;
  }
}
