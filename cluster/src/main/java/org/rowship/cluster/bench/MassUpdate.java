package org.rowship.cluster.bench;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.math.RoundingMode;
import java.util.stream.IntStream;
import org.rowship.cluster.process.Parallel;

/** Updates a range of shipments once, in transactions of about 10 rows. */
final class MassUpdate {
  private static final int CONNECTION_COUNT =
      Math.min(8, Runtime.getRuntime().availableProcessors());

  private static final String UPDATE_RANGE =
      """
      DO $$
      BEGIN
        SET synchronous_commit = off;
        FOR first_id IN %1$d..%2$d BY 10 LOOP
          UPDATE shipment SET status = 'invoiced', price = random() * 3000, revision = revision + 1
          WHERE id BETWEEN first_id AND CASE WHEN first_id + 9 < %2$d THEN first_id + 9 ELSE %3$d END;
          COMMIT;
        END LOOP;
      END $$
      """;

  private MassUpdate() {}

  /** The last transaction also updates the IDs from {@code lastId} to {@code maxId}. */
  static void updateShipments(BenchOffice office, long firstId, long lastId, long maxId)
      throws IOException {
    long rangeSize = LongMath.divide(lastId - firstId + 1, CONNECTION_COUNT, RoundingMode.UP);
    Parallel.forEach(
        IntStream.range(0, CONNECTION_COUNT).boxed().toList(),
        CONNECTION_COUNT,
        index -> {
          long startId = firstId + index * rangeSize;
          long endId = Math.min(lastId, startId + rangeSize - 1);
          office.executeAsAdmin(
              UPDATE_RANGE.formatted(startId, endId, endId == lastId ? maxId : endId));
        });
  }
}
