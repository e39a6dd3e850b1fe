package org.rowship.app.agent;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.promotion.HeadOfficeChange;
import org.rowship.core.token.ContinuityProof;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.FatalAgentException;
import org.rowship.platform.task.TaskGroup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one office: a session after another, until a failure needs an operator. */
public final class Agent {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(5);

  private final OfficeDirectory directory;
  private final ContinuityProof continuity = new ContinuityProof();
  private final DatabaseHealth health = new DatabaseHealth();
  private @Nullable String lastFailure;

  /** Until it is set, the holder of the database's claim can be {@code rowship upgrade}. */
  private boolean isUpgraded;

  public Agent(OfficeDirectory directory) {
    this.directory = directory;
  }

  /** Blocks until the thread is interrupted or throws {@link FatalAgentException}. */
  public void run() throws IOException, InterruptedException {
    WarmUp.startHandshake(directory);
    NativeLibrary.load(directory.getPath());
    try (Operations operations = new Operations(directory)) {
      runSessions(operations);
    }
  }

  private void runSessions(Operations operations) throws InterruptedException {
    Duration retryDelay = RETRY_DELAY;
    for (boolean isFirstSession = true; ; isFirstSession = false) {
      long startNanos = System.nanoTime();
      Throwable failure = runSession(operations);
      if (failure instanceof FatalAgentException fatal) {
        throw fatal;
      } else if (isFirstSession && isUpgraded && DatabaseClaim.isRefusal(failure)) {
        throw new FatalAgentException(String.valueOf(failure.getMessage()));
      }
      if (failure instanceof HeadOfficeChange) {
        LOG.info("replication restarts: {}", failure.getMessage());
        continue;
      }
      // A database that is down is polled often. Any other cause that repeats is unlikely to pass.
      boolean isRepeated =
          String.valueOf(failure.getMessage()).equals(lastFailure)
              && !SqlStates.isServerUnavailable(failure);
      retryDelay =
          isRepeated && System.nanoTime() - startNanos < MAX_RETRY_DELAY.toNanos()
              ? Comparators.min(retryDelay.multipliedBy(2), MAX_RETRY_DELAY)
              : RETRY_DELAY;
      logFailure(failure);
      health.recordFailure(failure);
      operations.recordFailure(failure);
      Thread.sleep(retryDelay.toMillis());
    }
  }

  private Throwable runSession(Operations operations) throws InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      OfficeUpgrade.upgradeOffice(
          directory,
          state -> {
            LOG.info(state);
            operations.getAdmin().setUnavailableCause(state);
          });
      isUpgraded = true;
      Session session = new Session(directory, operations.getAdmin(), continuity, health, tasks);
      operations.attachSession(session);
      return tasks.awaitFailure();
    } catch (InterruptedException e) {
      throw e;
    } catch (SQLException e) {
      return SqlStates.hasState(e, SqlStates.INVALID_PASSWORD)
          ? new SQLException(
              e.getMessage()
                  + "; after 'rowship uninstall', stop this agent and disable its service; if the database was restored to before the office's last rebuild, run 'rowship office recover' with a superuser's --database",
              e.getSQLState(),
              e)
          : e;
    } catch (Exception e) {
      return e;
    }
  }

  /** Logs a cause only when it differs from the last, so a long outage leaves few lines. */
  private void logFailure(Throwable failure) {
    String cause = String.valueOf(failure.getMessage());
    if (!cause.equals(lastFailure)) {
      boolean isFromDatabase =
          failure instanceof SQLException || failure.getCause() instanceof SQLException;
      LOG.warn("replication stopped and will resume: {}", cause, isFromDatabase ? null : failure);
    }
    lastFailure = cause;
  }
}
