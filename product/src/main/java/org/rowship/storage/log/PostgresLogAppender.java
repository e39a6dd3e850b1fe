package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.codec.Encoder;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.MvccSnapshot;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;

/** Writes the log's tables on a connection of its own, which commits asynchronously. */
public final class PostgresLogAppender implements LogAppender {
  private static final String APPEND =
      """
      WITH captured AS (INSERT INTO rowship.knowledge SELECT 'applied', k FROM (SELECT ?::bytea) v (k) WHERE k IS NOT NULL)
      INSERT INTO rowship.segment (position, row_total, byte_total, parcel_id, lane, source, checksum, encoded)
      SELECT unnest(?), unnest(?), unnest(?), unnest(?), unnest(?), unnest(?), unnest(?), unnest(?)
      """;

  private final Connection connection;

  public PostgresLogAppender(Connection connection) throws SQLException {
    this.connection = connection;
    Sql.execute(connection, "SET synchronous_commit = off");
  }

  @Override
  public void flushCommits() throws SQLException {
    LogFlusher.flushWal(connection);
  }

  @Override
  public MvccSnapshot readMvccSnapshot() throws SQLException {
    return MvccSnapshot.read(connection);
  }

  @Override
  public void insertChunks(List<SourcedChunk> chunks) throws SQLException {
    BinaryArray payloadIds = new BinaryArray(WireType.INT8, chunks.size());
    BinaryArray indexes = new BinaryArray(WireType.INT4, chunks.size());
    BinaryArray sources = new BinaryArray(WireType.INT4, chunks.size());
    BinaryArray checksums = new BinaryArray(WireType.INT4, chunks.size());
    int byteCount = chunks.stream().mapToInt(sourced -> sourced.chunk().bytes().length).sum();
    BinaryArray bytes = new BinaryArray(WireType.BYTEA, chunks.size(), byteCount);
    for (SourcedChunk sourced : chunks) {
      payloadIds.addNumber(sourced.chunk().payloadId());
      indexes.addNumber(sourced.chunk().index());
      sources.addNumber(sourced.sourceId());
      checksums.addNumber(ChunkChecksum.computeChecksum(sourced.chunk().bytes()));
      bytes.addBytes(sourced.chunk().bytes());
    }
    Sql.update(
        connection,
        "INSERT INTO rowship.part (parcel_id, part_index, source, checksum, bytes) SELECT unnest(?), unnest(?), unnest(?), unnest(?), unnest(?) ON CONFLICT DO NOTHING",
        payloadIds,
        indexes,
        sources,
        checksums,
        bytes);
  }

  @Override
  public void insertEntries(List<LogEntry> entries, VersionVector captured) throws SQLException {
    BinaryArray positions = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray rowTotals = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray byteTotals = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray payloadIds = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray channels = new BinaryArray(WireType.INT4, entries.size());
    BinaryArray sources = new BinaryArray(WireType.INT4, entries.size());
    BinaryArray checksums = new BinaryArray(WireType.INT8, entries.size());
    BinaryArray encoded = new BinaryArray(WireType.BYTEA, entries.size());
    for (LogEntry entry : entries) {
      Segment segment = entry.segment();
      positions.addNumber(entry.end().position());
      rowTotals.addNumber(entry.end().rowTotal());
      byteTotals.addNumber(entry.end().byteTotal());
      if (segment.chunkedPayload() == null) {
        payloadIds.addBytes(null);
      } else {
        payloadIds.addNumber(segment.chunkedPayload().id());
      }
      channels.addNumber(segment.getChannel());
      sources.addNumber(entry.sourceId());
      Encoder output = new Encoder(segment.block().length + 64);
      segment.encode(output);
      byte[] bytes = output.toByteArray();
      checksums.addNumber(SegmentChecksum.computeChecksum(bytes, segment.block().length));
      encoded.addBytes(bytes);
    }
    Sql.update(
        connection,
        APPEND,
        captured.isEmpty() ? null : VersionVectorStore.encode(captured),
        positions,
        rowTotals,
        byteTotals,
        payloadIds,
        channels,
        sources,
        checksums,
        encoded);
  }
}
