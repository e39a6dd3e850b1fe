package org.rowship.coordination.recovery;

/** Stored sets of this office's own change IDs. */
public enum OwnHistory {
  /** Compared with a neighbor that had changes which this office had lost, or recovered from it. */
  CHECKED,
  /** Deleted from the log before each neighbor had acknowledged them. */
  DISCARDED
}
