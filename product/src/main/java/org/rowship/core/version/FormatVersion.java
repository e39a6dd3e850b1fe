package org.rowship.core.version;

/** Numbers the SQL schema, {@code office.yaml} and the set of messages together. */
public final class FormatVersion {
  public static final int CURRENT = 2;

  public static final String RELEASE = "0.2.0";

  /** The oldest version that this release upgrades, and with which it replicates. */
  public static final int OLDEST = 1;

  private FormatVersion() {}
}
