package org.rowship.platform.routing;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.Zstd;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;

/**
 * The wire form of a request or a response. The version is in the router topic.
 *
 * @param text the endpoint name of a request; the error of a response, or empty on success
 * @param compressedJson a zstd frame
 */
record RpcMessage(long callId, String text, byte[] compressedJson) {
  static final int MAX_JSON_BYTES = 8 << 20;

  /** Throws {@link IllegalArgumentException} if the message would exceed a size limit. */
  static byte[] encode(long callId, String text, byte[] json) {
    checkJsonSize(json.length);
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeLong(callId);
    output.writeUTF(text);
    output.write(Zstd.compress(json));
    byte[] body = output.toByteArray();
    checkArgument(
        body.length <= Router.MAX_BODY_BYTES,
        "the message has %s compressed bytes; the limit is %s",
        body.length,
        Router.MAX_BODY_BYTES);
    return body;
  }

  static RpcMessage decode(byte[] body) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(body));
    return new RpcMessage(input.readLong(), input.readUTF(), input.readAllBytes());
  }

  byte[] decompressJson() {
    long size = Zstd.getFrameContentSize(compressedJson);
    checkJsonSize(size);
    return Zstd.decompress(compressedJson, (int) size);
  }

  private static void checkJsonSize(long size) {
    checkArgument(
        size >= 0 && size <= MAX_JSON_BYTES,
        "the message has %s bytes of JSON; the limit is %s",
        size,
        MAX_JSON_BYTES);
  }
}
