package org.rowship.agent;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rowship.config.OfficeDirectory;
import org.rowship.task.TaskGroup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one office: a session after another, until a failure needs an operator. */
public final class Agent {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);

  private final OfficeDirectory directory;
  private volatile @Nullable Session session;
  private volatile @Nullable String lastFailure;

  public Agent(OfficeDirectory directory) {
    this.directory = directory;
  }

  /** Returns the running session, or null while the agent is reconnecting to its database. */
  public @Nullable Session getSession() {
    return session;
  }

  /** Returns why the last session ended or could not start. */
  public @Nullable String getLastFailure() {
    return lastFailure;
  }

  /** Blocks until the thread is interrupted or throws {@link FatalAgentException}. */
  public void run() throws InterruptedException {
    for (boolean isFirstSession = true; ; isFirstSession = false) {
      Throwable failure = runSession();
      if (failure instanceof FatalAgentException fatal) {
        throw fatal;
      } else if (isFirstSession && DatabaseClaim.isRefusal(failure)) {
        throw new FatalAgentException(String.valueOf(failure.getMessage()));
      }
      logFailure(failure);
      Thread.sleep(RETRY_DELAY.toMillis());
    }
  }

  private Throwable runSession() throws InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      session = new Session(directory, tasks);
      return tasks.awaitFailure();
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      return e;
    } finally {
      session = null;
    }
  }

  /** Logs a cause only when it differs from the last, so a long outage leaves few lines. */
  private void logFailure(Throwable failure) {
    String cause = String.valueOf(failure.getMessage());
    if (!cause.equals(lastFailure)) {
      boolean isFromDatabase =
          failure instanceof java.sql.SQLException
              || failure.getCause() instanceof java.sql.SQLException;
      LOG.warn("replication stopped and will resume: {}", cause, isFromDatabase ? null : failure);
    }
    lastFailure = cause;
  }
}
