package org.rowship.platform.config;

/**
 * A switch for tests, which uses the encodings for a thin link on every link to a peer of format 5.
 * It is off because they cost CPU and gain nothing on a fast link (journal/thin-links.md).
 */
public final class ForcedThinLinks {
  /** A system property, or else an environment variable, with the value {@code true}. */
  public static final String SETTING_NAME = "ROWSHIP_FORCE_THIN_LINKS";

  private ForcedThinLinks() {}

  public static boolean isEnabled() {
    return Boolean.parseBoolean(System.getProperty(SETTING_NAME, System.getenv(SETTING_NAME)));
  }
}
