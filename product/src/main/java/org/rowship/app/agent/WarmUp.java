package org.rowship.app.agent;

import java.io.IOException;
import java.sql.DriverManager;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.link.LinkWarmUp;
import org.rowship.platform.task.ThreadPools;
import org.slf4j.LoggerFactory;

/**
 * Initializes libraries on other cores before a starting agent needs them. See journal/startup.md.
 */
public final class WarmUp {
  private WarmUp() {}

  /**
   * Starts the part that needs no configuration, so it can overlap the parsing of the arguments.
   */
  public static void startLibraries() {
    ThreadPools.getBackgroundPool()
        .execute(
            () -> {
              var unusedLoggers = LoggerFactory.getILoggerFactory();
              var unusedDrivers = DriverManager.getDrivers();
              LinkWarmUp.initializeTransport();
              var unusedJson = Json.encode(new Json.Empty());
            });
  }

  static void startHandshake(OfficeDirectory directory) {
    ThreadPools.getBackgroundPool()
        .execute(
            () -> {
              try {
                LinkWarmUp.runHandshake(directory.getTlsDirectory());
              } catch (IOException e) {
                // The link manager reports unusable credentials.
                LoggerFactory.getLogger(WarmUp.class).debug("the warm-up handshake failed", e);
              }
            });
  }
}
