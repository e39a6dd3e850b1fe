package org.rowship.coordination.upgrade;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Segment;
import org.rowship.core.topology.Office;
import org.rowship.platform.database.Sql;

/**
 * Earlier formats logged a large late edit or adopted row inline if it compressed well. No link
 * accepts such a segment, so its block becomes a chunked payload.
 */
final class InlineLateEdits {
  private InlineLateEdits() {}

  static void storeInChunks(Connection connection, int officeId) throws SQLException {
    for (String location :
        Sql.queryStrings(
            connection,
            "SELECT ctid FROM rowship.segment WHERE source = ? AND parcel_id IS NULL",
            Office.NONE)) {
      Segment segment =
          Sql.queryOne(
              connection,
              "SELECT encoded FROM rowship.segment WHERE ctid = ?::tid",
              row -> Segment.decode(new Decoder(row.getBytes(1))),
              location);
      if (segment.imageBytes() > BlockCodec.TARGET_BYTES) {
        ChunkedPayload payload = storePayload(connection, officeId, segment.block());
        Encoder encoded = new Encoder();
        segment.withChunkedPayload(payload).encode(encoded);
        Sql.update(
            connection,
            "UPDATE rowship.segment SET parcel_id = ?, encoded = ? WHERE ctid = ?::tid",
            payload.id(),
            encoded.toByteArray(),
            location);
      }
    }
  }

  private static ChunkedPayload storePayload(Connection connection, int officeId, byte[] block)
      throws SQLException {
    byte[] bytes = Bytes.concat(Ints.toByteArray(block.length), block);
    long payloadId = new SecureRandom().nextLong();
    int chunkCount = 0;
    for (int offset = 0; offset < bytes.length; offset += ChunkedPayload.CHUNK_BYTES) {
      Sql.update(
          connection,
          "INSERT INTO rowship.part (parcel_id, part_index, source, bytes) VALUES (?, ?, ?, ?)",
          payloadId,
          chunkCount++,
          officeId,
          Arrays.copyOfRange(
              bytes, offset, Math.min(bytes.length, offset + ChunkedPayload.CHUNK_BYTES)));
    }
    return new ChunkedPayload(payloadId, chunkCount, bytes.length);
  }
}
