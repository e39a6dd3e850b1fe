package org.rowship.core.version;

/**
 * Numbers the SQL schema, {@code office.yaml} and the set of messages together. A feature that
 * depends on another office compares that office's format with the one that introduced the feature,
 * never with {@link #CURRENT}.
 */
public final class FormatVersion {
  public static final int CURRENT = 5;

  public static final String RELEASE = "0.5.0";

  /** The oldest version whose stored data this release upgrades. */
  public static final int OLDEST = 1;

  /** The oldest version of a running office with which this release replicates. */
  public static final int OLDEST_PEER = 3;

  /** What an operator does about an office whose version is below {@link #OLDEST_PEER}. */
  public static final String UPGRADE_PATH =
      "install Rowship "
          + RELEASE
          + " there and run 'rowship upgrade', which keeps its unshipped edits";

  private FormatVersion() {}

  /** Explains why {@code office}, whose version is below {@link #OLDEST_PEER}, is refused. */
  public static String describeUnsupportedPeer(String office) {
    return "%s has a release before 0.3.0, which does not work with %s; %s"
        .formatted(office, RELEASE, UPGRADE_PATH);
  }
}
