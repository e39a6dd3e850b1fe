package org.rowship.platform.config;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.Locale;

/**
 * A feature that has not passed its fault tests. It is off, and its configuration is refused,
 * unless a test lists it in {@link #SETTING_NAME}. Its release deletes the constant.
 */
public enum UnreleasedFeature {
  SUBSETS;

  /** A system property, or else an environment variable, with names like {@code SUBSETS}. */
  public static final String SETTING_NAME = "ROWSHIP_UNRELEASED_FEATURES";

  public boolean isEnabled() {
    String names =
        Strings.nullToEmpty(System.getProperty(SETTING_NAME, System.getenv(SETTING_NAME)));
    return Splitter.on(',').splitToList(names.toUpperCase(Locale.ROOT)).contains(name());
  }

  /**
   * Throws {@link IllegalArgumentException} for the command line's {@code optionName} while this
   * feature is off.
   */
  public void checkOption(String optionName) {
    if (!isEnabled()) {
      throw new IllegalArgumentException(
          "this release does not support " + optionName + "; omit it");
    }
  }
}
