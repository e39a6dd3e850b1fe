package org.rowship.coordination.enrolment;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import org.rowship.platform.config.Json;

/** A range of a compressed {@link SchemaTemplate}, which can exceed the size limit of a message. */
record SchemaPart(byte[] content, int totalBytes) {
  /** A link of 50 kbit/s carries this within the timeout of a call. */
  private static final int MAX_BYTES = 64 << 10;

  static byte[] compressTemplate(SchemaTemplate template) {
    return Zstd.compress(Json.encode(template));
  }

  static SchemaTemplate decompressTemplate(byte[] compressed) {
    int jsonBytes = Math.toIntExact(Zstd.getFrameContentSize(compressed));
    return Json.decode(Zstd.decompress(compressed, jsonBytes), SchemaTemplate.class);
  }

  static SchemaPart copyPart(byte[] compressed, int offset) {
    return new SchemaPart(
        Arrays.copyOfRange(compressed, offset, Math.min(compressed.length, offset + MAX_BYTES)),
        compressed.length);
  }
}
