package org.rowship.core.version;

/**
 * Numbers the SQL schema, {@code office.yaml} and the set of messages together. A feature that
 * depends on another office compares that office's format with the one that introduced the feature,
 * never with {@link #CURRENT}.
 */
public final class FormatVersion {
  public static final int CURRENT = 4;

  public static final String RELEASE = "0.4.0";

  /** The oldest version that this release upgrades, and with which it replicates. */
  public static final int OLDEST = 1;

  private FormatVersion() {}
}
