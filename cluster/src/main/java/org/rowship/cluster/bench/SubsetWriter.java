package org.rowship.cluster.bench;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.rowship.cluster.bench.ShipmentModel.Shipment;
import org.rowship.platform.database.Sql;

/**
 * One office's live edits. It alone writes its shipments, so none conflicts. Of its edits, 85% are
 * updates, and 5% each are reroutes, bookings and deletes.
 */
final class SubsetWriter {
  private final SubsetNetwork network;
  private final BenchOffice office;
  private final Map<Long, Shipment> shipmentsById;
  private final List<Long> ids;
  private final SplittableRandom random;

  SubsetWriter(SubsetNetwork network, BenchOffice office, ShipmentModel model, List<Long> ids) {
    this.network = network;
    this.office = office;
    this.ids = new ArrayList<>(ids);
    shipmentsById = model.shipmentsById;
    random = new SplittableRandom(office.id());
  }

  /** Spreads {@code editCount} edits over {@code duration}, or takes longer. */
  void writeEdits(long editCount, Duration duration) throws SQLException {
    long startNanos = System.nanoTime();
    try (Connection connection = office.connect()) {
      // One connection could otherwise not reach the busiest site's rate.
      Sql.execute(connection, "SET synchronous_commit = off");
      for (long index = 0; index < editCount; index++) {
        LockSupport.parkNanos(
            startNanos + duration.toNanos() / editCount * index - System.nanoTime());
        writeEdit(connection);
      }
    }
  }

  private void writeEdit(Connection connection) throws SQLException {
    int index = random.nextInt(ids.size());
    long id = ids.get(index);
    Shipment shipment = Objects.requireNonNull(shipmentsById.get(id));
    int toSite = network.drawSite(random);
    int kind = random.nextInt(20);
    if (kind == 0) {
      long newId = Sql.queryLong(connection, "SELECT rowship.next_key()");
      Sql.call(connection, "SELECT book_shipment(?, ?, ?)", newId, shipment.fromSite(), toSite);
      shipmentsById.put(newId, new Shipment(shipment.fromSite(), toSite, 0));
      ids.add(newId);
    } else if (kind == 1 && ids.size() > 1) {
      Sql.update(connection, "DELETE FROM shipment WHERE id = ?", id);
      shipmentsById.remove(id);
      ids.set(index, ids.get(ids.size() - 1));
      ids.remove(ids.size() - 1);
    } else if (kind == 2) {
      Sql.update(connection, "UPDATE shipment SET to_site = ? WHERE id = ?", toSite, id);
      shipmentsById.put(id, new Shipment(shipment.fromSite(), toSite, shipment.revision()));
    } else {
      Sql.update(
          connection,
          "UPDATE shipment SET status = 'loaded', price = random() * 3000, revision = revision + 1 WHERE id = ?",
          id);
      shipmentsById.put(id, shipment.incrementRevision());
    }
  }
}
