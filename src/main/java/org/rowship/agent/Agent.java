package org.rowship.agent;

import org.rowship.config.OfficeDirectory;

/**
 * Placeholder for the engine's agent: it does nothing. On a merge conflict, keep the engine's file.
 */
public final class Agent {
  private final OfficeDirectory office;

  public Agent(OfficeDirectory office) {
    this.office = office;
  }

  public void run() throws Exception {
    office.getDatabase().connect().close();
  }
}
