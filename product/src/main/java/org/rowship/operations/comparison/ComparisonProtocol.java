package org.rowship.operations.comparison;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.version.FormatVersion;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;
import org.rowship.platform.routing.Endpoint;
import org.rowship.storage.catalog.SchemaDescription;

/**
 * The requests of a comparison, which {@code verify} and anti-entropy send. A key is its row image
 * in Base64. Keys are hashed into buckets, and consecutive buckets form a group.
 *
 * <p>Each office opens an MVCC snapshot, states its version vector, and sums 64-bit hashes of its
 * rows into buckets. Rows with a change that some snapshot lacks are in transit, and are compared
 * individually instead. Bucket sums, and then keys, are sent only where the sums of their groups
 * differ.
 */
public final class ComparisonProtocol {
  static final int GROUP_COUNT = 256;
  static final int BUCKETS_PER_GROUP = 256;
  static final int BUCKET_COUNT = GROUP_COUNT * BUCKETS_PER_GROUP;

  public static final Endpoint<Json.Empty, Network> GET_NETWORK =
      new Endpoint<>("verify/network", Json.Empty.class, Network.class);
  public static final Endpoint<Target, Snapshot> OPEN =
      new Endpoint<>("verify/open", Target.class, Snapshot.class);
  static final Endpoint<Target, Closed> CLOSE =
      new Endpoint<>("verify/close", Target.class, Closed.class);

  /** Hashes a table, and returns the keys that have one of the given changes or a missing base. */
  static final Endpoint<Scan, ScanResult> SCAN =
      new Endpoint<>("verify/scan", Scan.class, ScanResult.class);

  /** Returns the digests of keys of the scanned table, and removes them from their buckets. */
  static final Endpoint<Keys, Digests> EXTRACT =
      new Endpoint<>("verify/extract", Keys.class, Digests.class);

  /** Returns the sum of each bucket in the given groups, or of each group if none is given. */
  static final Endpoint<Indexes, Sums> GET_SUMS =
      new Endpoint<>("verify/sums", Indexes.class, Sums.class);

  /** Opens a cursor over the digests in the given buckets. */
  public static final Endpoint<Indexes, Json.Empty> SELECT =
      new Endpoint<>("verify/select", Indexes.class, Json.Empty.class);

  /** Returns the digests in the given buckets, which are the next ones of the cursor. */
  static final Endpoint<Indexes, Digests> FETCH =
      new Endpoint<>("verify/fetch", Indexes.class, Digests.class);

  /** Returns keys of the scanned table as JSON. */
  public static final Endpoint<Keys, Texts> FORMAT_KEYS =
      new Endpoint<>("verify/format-keys", Keys.class, Texts.class);

  /** Returns the heads of the first of the given keys, with their values. */
  static final Endpoint<ReadHeads, HeadSlice> READ_HEADS =
      new Endpoint<>("verify/read-heads", ReadHeads.class, HeadSlice.class);

  /**
   * Copies keys of the scanned table from the source office, and returns those that it replaced.
   */
  public static final Endpoint<Repair, Texts> REPAIR =
      new Endpoint<>("verify/repair", Repair.class, Texts.class);

  /** Like {@link #REPAIR}, but merges the source's heads into the receiver's. */
  public static final Endpoint<Repair, Texts> MERGE =
      new Endpoint<>("verify/merge", Repair.class, Texts.class);

  /** Extends the snapshot's lease. */
  static final Endpoint<Target, Json.Empty> RENEW =
      new Endpoint<>("verify/renew", Target.class, Json.Empty.class);

  /** Returns all digests of keys of the scanned table, also those outside the scanned range. */
  static final Endpoint<Keys, Digests> LOOK_UP =
      new Endpoint<>("verify/look-up", Keys.class, Digests.class);

  static final Endpoint<Target, SchemaDescription> DESCRIBE =
      new Endpoint<>("verify/describe", Target.class, SchemaDescription.class);

  /** Returns those of the given conflicts that have a resolution. */
  static final Endpoint<ConflictIds, ConflictIds> FIND_RESOLVED =
      new Endpoint<>("verify/find-resolved", ConflictIds.class, ConflictIds.class);

  private ComparisonProtocol() {}

  /** A request that the local agent forwards. */
  public interface Request {
    Target target();
  }

  /** Who opens a snapshot. */
  public enum Mode {
    /** A user waits for the result, so scans are parallel, and migrations wait for the snapshot. */
    FOREGROUND,
    /** The snapshot holds no lock between requests, and its work counts against the time budget. */
    BACKGROUND,
    /**
     * Like {@link #BACKGROUND}, but parallel and outside the time budget, while {@code rowship
     * wait} waits for it.
     */
    EXPEDITED
  }

  public record Target(int officeId, long snapshotId, long timeoutMillis, Mode mode)
      implements Request {
    @Override
    public Target target() {
      return this;
    }

    boolean belongsToAntiEntropy() {
      return mode == Mode.BACKGROUND || mode == Mode.EXPEDITED;
    }

    public Target withOffice(int otherOfficeId) {
      return new Target(otherOfficeId, snapshotId, timeoutMillis, mode);
    }
  }

  public record Network(List<Office> offices) {}

  public record TableVersion(
      int id, String name, @JsonProperty("shape_id") int schemaVersionId, boolean scoped) {
    public boolean belongsToRowship() {
      return name.startsWith("rowship.");
    }
  }

  public record Snapshot(
      @JsonProperty("knowledge") VersionVector versionVector,
      List<TableVersion> tables,
      Extension extension) {
    /**
     * An office of release 0.3.0 forwards the snapshots of older offices, which have other hashes.
     */
    boolean hasSupportedFormat() {
      return extension != null && extension.formatVersion() >= FormatVersion.OLDEST_PEER;
    }

    /** Returns an ID that is equal at offices that have run the same migrations. */
    public int findMigrationId() {
      return tables.stream()
          .filter(table -> table.name().equals("rowship.schema_version"))
          .findAny()
          .orElseThrow()
          .schemaVersionId();
    }
  }

  /**
   * What an office states of its snapshot.
   *
   * @param checked whether the evictions that its changes cause or end are visible too
   * @param unproven the change IDs that may have been reused
   * @param absentBases by table ID, the changes that were not under their key when their successors
   *     arrived; null before format 4
   * @param doubtfulClaims the change IDs that it or a neighbor may claim without having the change;
   *     null before format 4
   */
  public record Extension(
      boolean checked,
      VersionVector unproven,
      int formatVersion,
      @Nullable Map<Integer, VersionVector> absentBases,
      @Nullable VersionVector doubtfulClaims) {}

  /** The office's time budget allows the next background snapshot after {@code delayMillis}. */
  public record Closed(long delayMillis) {}

  /**
   * A null {@code range} is the whole table. Release 0.3.0 expects {@code detailed} and {@code
   * keepsNestedXml}, which are false only if the comparison includes an older office. With a {@code
   * subscription}, a full office omits the keys outside it.
   */
  record Scan(
      Target target,
      int tableId,
      VersionVector inTransit,
      @Nullable KeyRange range,
      boolean detailed,
      boolean keepsNestedXml,
      @Nullable Subscription subscription)
      implements Request {}

  record ScanResult(long rowCount, List<String> keysInTransit, long elapsedMillis) {}

  public record Keys(Target target, List<String> keys) implements Request {}

  record Indexes(Target target, List<Integer> indexes) implements Request {}

  record ConflictIds(Target target, List<Long> ids) implements Request {}

  record Digests(Map<String, List<HeadDigest>> byKey) {}

  record Sum(long count, long hash) {}

  record Sums(List<Sum> sums) {}

  public record Texts(List<String> texts) {}

  record ReadHeads(Target target, List<String> keys, int offset) implements Request {}

  record HeadSlice(int keyCount, byte[] bytes, boolean last) {}

  public record Repair(
      Target target,
      Target source,
      Map<String, List<HeadDigest>> expected,
      @Nullable VersionVector unproven)
      implements Request {}
}
