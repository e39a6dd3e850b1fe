package org.rowship.coordination.recovery;

/** Stored sets of change IDs. All but {@link #REUSED} are this office's own. */
public enum OwnHistory {
  /** Those that the log had when this office created its last marker. */
  MARKED,
  /** Compared with a neighbor that had changes which this office had lost, or recovered from it. */
  CHECKED,
  /** Deleted from the log before each neighbor had acknowledged them. */
  DISCARDED,
  /** Disputed here and never proved, so that each can name two changes with different keys. */
  REUSED
}
