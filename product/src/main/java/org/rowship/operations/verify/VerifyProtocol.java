package org.rowship.operations.verify;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.rowship.core.topology.Office;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;
import org.rowship.platform.routing.Endpoint;

/**
 * The requests that a {@link Verifier} sends to each office through the local agent. A key is its
 * row image in Base64. Keys are hashed into buckets, and consecutive buckets form a group.
 */
final class VerifyProtocol {
  static final int GROUP_COUNT = 256;
  static final int BUCKETS_PER_GROUP = 256;
  static final int BUCKET_COUNT = GROUP_COUNT * BUCKETS_PER_GROUP;

  static final Endpoint<Json.Empty, Network> GET_NETWORK =
      new Endpoint<>("verify/network", Json.Empty.class, Network.class);
  static final Endpoint<Target, Snapshot> OPEN =
      new Endpoint<>("verify/open", Target.class, Snapshot.class);
  static final Endpoint<Target, Json.Empty> CLOSE =
      new Endpoint<>("verify/close", Target.class, Json.Empty.class);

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
  static final Endpoint<Indexes, Json.Empty> SELECT =
      new Endpoint<>("verify/select", Indexes.class, Json.Empty.class);

  /** Returns the digests in the given buckets, which are the next ones of the cursor. */
  static final Endpoint<Indexes, Digests> FETCH =
      new Endpoint<>("verify/fetch", Indexes.class, Digests.class);

  /** Returns keys of the scanned table as JSON. */
  static final Endpoint<Keys, Texts> FORMAT_KEYS =
      new Endpoint<>("verify/format-keys", Keys.class, Texts.class);

  /** Returns the heads of the first of the given keys, with their values. */
  static final Endpoint<ReadHeads, HeadSlice> READ_HEADS =
      new Endpoint<>("verify/read-heads", ReadHeads.class, HeadSlice.class);

  /**
   * Copies keys of the scanned table from the source office, and returns those that it replaced.
   */
  static final Endpoint<Repair, Texts> REPAIR =
      new Endpoint<>("verify/repair", Repair.class, Texts.class);

  private VerifyProtocol() {}

  /** A request that the local agent forwards. */
  interface Request {
    Target target();
  }

  record Target(int officeId, long snapshotId, long timeoutMillis) implements Request {
    @Override
    public Target target() {
      return this;
    }

    Target withOffice(int otherOfficeId) {
      return new Target(otherOfficeId, snapshotId, timeoutMillis);
    }
  }

  record Network(List<Office> offices) {}

  record TableVersion(int id, String name, @JsonProperty("shape_id") int schemaVersionId) {}

  record Snapshot(
      @JsonProperty("knowledge") VersionVector versionVector, List<TableVersion> tables) {}

  record Scan(Target target, int tableId, VersionVector inTransit) implements Request {}

  record ScanResult(long rowCount, List<String> keysInTransit) {}

  record Keys(Target target, List<String> keys) implements Request {}

  record Indexes(Target target, List<Integer> indexes) implements Request {}

  record Digests(Map<String, List<HeadDigest>> byKey) {}

  record Sum(long count, long hash) {}

  record Sums(List<Sum> sums) {}

  record Texts(List<String> texts) {}

  record ReadHeads(Target target, List<String> keys, int offset) implements Request {}

  record HeadSlice(int keyCount, byte[] bytes, boolean last) {}

  record Repair(Target target, Target source, Map<String, List<HeadDigest>> expected)
      implements Request {}
}
