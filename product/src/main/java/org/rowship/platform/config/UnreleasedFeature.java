package org.rowship.platform.config;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A feature that has not passed its fault tests. Its commands and configuration are refused, unless
 * a test lists it in {@link #SETTING_NAME}. Its guide is in {@code journal/experiments/unreleased},
 * and its release deletes the constant.
 */
public enum UnreleasedFeature {
  /** A depot stores and receives only its own rows. See {@code journal/subsets.md}. */
  SUBSETS,

  /** Drops a partition without tombstones. See {@code journal/partition-expiry.md}. */
  PARTITION_EXPIRY,

  /** Only the listed offices can write a table. See {@code journal/one-way-tables.md}. */
  TABLE_WRITERS,

  /** Builds an index beside writers. See {@code journal/concurrent-indexes.md}. */
  CONCURRENT_INDEXES,

  /** A first copy bypasses a slow link. See {@code journal/first-copy-file.md}. */
  FIRST_COPY_FILES,

  /**
   * A folded status, and an invitation's dry run. See {@code journal/large-network-operation.md}.
   */
  LARGE_NETWORKS;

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

  /** Returns the configuration's {@code keys}, followed by {@code key} if this feature is on. */
  List<String> addKey(List<String> keys, String key) {
    return isEnabled() ? Stream.concat(keys.stream(), Stream.of(key)).toList() : keys;
  }
}
