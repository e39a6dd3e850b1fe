package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/** The changes that are visible in this office's tables, uncaptured local ones aside. */
public final class AppliedVersionVector {

  /**
   * Another catalog version makes the value null, so that the server skips the COMMIT. After a
   * NOTIFY, COMMIT waits for a lock that only other commits hold.
   */
  private static final String INSERT_AND_COMMIT =
      "INSERT INTO rowship.knowledge SELECT 'applied', CASE count(*) WHEN ? THEN ? END FROM rowship.catalog_change; SET LOCAL lock_timeout = 0; COMMIT";

  private final Object commitLock = new Object();
  private volatile VersionVector versionVector;
  private volatile boolean hasRows;
  private boolean isInDoubt;

  public AppliedVersionVector(VersionVector versionVector, boolean hasRows) {
    this.versionVector = versionVector;
    this.hasRows = hasRows;
  }

  /** Returns the version vector, which can trail a commit that is in progress. */
  public VersionVector get() {
    return versionVector;
  }

  /**
   * Returns a version vector that includes every apply transaction whose rows the caller has seen.
   */
  public VersionVector getAfterCommits() {
    synchronized (commitLock) {
      if (isInDoubt) {
        throw new IllegalStateException("the outcome of an apply transaction is unknown");
      }
      return versionVector;
    }
  }

  /**
   * Records {@code addition} in the transaction that applied it, and commits.
   *
   * @throws SQLException if the transaction must be rolled back, as when the catalog no longer has
   *     {@code catalogVersion}
   */
  public void commit(Connection connection, VersionVector addition, long catalogVersion)
      throws SQLException {
    byte[] encoded = VersionVectorStore.encode(addition);
    BaseConnection session = connection.unwrap(BaseConnection.class);
    // Deferred triggers run first: a failed COMMIT restarts the agent, and capture needs
    // commitLock.
    Sql.execute(connection, "SET CONSTRAINTS ALL IMMEDIATE");
    synchronized (commitLock) {
      try {
        Sql.update(connection, INSERT_AND_COMMIT, catalogVersion, encoded);
      } catch (SQLException e) {
        // A failed statement leaves the transaction open. A failed COMMIT ends it.
        if (session.getTransactionState() != TransactionState.FAILED) {
          isInDoubt = true;
          throw new IllegalStateException(
              "committing an apply transaction failed: " + e.getMessage(), e);
        }
        throw isCatalogMismatch(e) ? new RetryException("a table's definition changed") : e;
      }
      add(addition);
    }
  }

  private static boolean isCatalogMismatch(SQLException failure) {
    ServerErrorMessage message = SqlStates.getServerError(failure);
    return message != null
        && SqlStates.NOT_NULL_VIOLATION.equals(message.getSQLState())
        && "rowship".equals(message.getSchema());
  }

  public synchronized void add(VersionVector addition) {
    versionVector = versionVector.union(addition);
  }

  /** Returns false until a new or rebuilt office has its first copy. */
  public boolean hasRows() {
    return hasRows;
  }

  public void setHasRows() {
    hasRows = true;
  }
}
