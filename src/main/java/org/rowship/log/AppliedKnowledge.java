package org.rowship.log;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.knowledge.Knowledge;

/** The changes that are visible in this office's tables, unsealed local ones aside. */
public final class AppliedKnowledge {
  private final Object commitLock = new Object();
  private volatile Knowledge knowledge;
  private volatile boolean hasRows;
  private boolean isInDoubt;

  public AppliedKnowledge(Knowledge knowledge, boolean hasRows) {
    this.knowledge = knowledge;
    this.hasRows = hasRows;
  }

  /** Returns the knowledge, which can trail a commit that is in progress. */
  public Knowledge get() {
    return knowledge;
  }

  /** Returns knowledge that includes every apply transaction whose rows the caller has seen. */
  public Knowledge getAfterCommits() {
    synchronized (commitLock) {
      if (isInDoubt) {
        throw new IllegalStateException("the outcome of an apply transaction is unknown");
      }
      return knowledge;
    }
  }

  /** Commits the transaction that applied {@code addition}. */
  public void commit(Connection connection, Knowledge addition) {
    synchronized (commitLock) {
      try {
        connection.commit();
      } catch (SQLException e) {
        isInDoubt = true;
        throw new IllegalStateException(
            "committing an apply transaction failed: " + e.getMessage(), e);
      }
      add(addition);
    }
  }

  public synchronized void add(Knowledge addition) {
    knowledge = knowledge.union(addition);
  }

  /** Returns false until a new or rebuilt office has its first copy. */
  public boolean hasRows() {
    return hasRows;
  }

  public void setHasRows() {
    hasRows = true;
  }
}
