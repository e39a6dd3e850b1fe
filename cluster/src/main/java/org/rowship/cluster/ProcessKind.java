package org.rowship.cluster;

/** Which of an office's processes an action applies to. */
public enum ProcessKind {
  AGENT,
  DATABASE,
  BOTH
}
