package org.rowship.simulation.promotion;

/** What a run checks. */
enum Invariant {
  /** No two surviving promotions replace the same head office. */
  ONE_HEAD_OFFICE,
  /**
   * Of the offices that share a head office, or have no other running, one may write the row, and
   * the transfers of its token form one chain.
   */
  ONE_WRITER,
  /** The head office revokes a token only on the newest row that a running office has. */
  CURRENT_REVOCATION,
  /** Those offices have no two migrations with one version. */
  UNIQUE_MIGRATIONS,
  /** An office halts only if one with an old disk has met a replaced or fenced head office. */
  NO_NEEDLESS_HALT,
  /** Without further faults, all offices agree on the tree and the row, which has a writer. */
  RECOVERY;

  void require(boolean holds, String description) {
    if (!holds) {
      throw new Violation(this, description);
    }
  }

  static final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;
    final Invariant invariant;

    Violation(Invariant invariant, String description) {
      super(invariant + ": " + description);
      this.invariant = invariant;
    }
  }
}
