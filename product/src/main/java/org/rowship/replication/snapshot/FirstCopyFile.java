package org.rowship.replication.snapshot;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.sql.SQLException;
import java.util.Arrays;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.shipping.Message.Chunk;
import org.rowship.core.subset.Subscription;
import org.rowship.platform.config.Json;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.pki.OfficeCredentials;
import org.rowship.storage.log.ChunkChecksum;

/**
 * A verified file with the chunks of a snapshot. It consists of {@link #PREFIX}, the manifest, the
 * sender's certificate, the chunks, and the sender's signature of the manifest and the chunks. The
 * manifest, the certificate and the signature each follow their length.
 */
public final class FirstCopyFile {
  private static final byte[] PREFIX = "rowship-first-copy-1\n".getBytes(StandardCharsets.UTF_8);
  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  private static final int MAX_FIELD_BYTES = 4 << 20;

  private final Path path;
  private final Manifest manifest;
  private final long payloadOffset;
  private final ImmutableIntArray checksums;

  /** {@code subscription} is that of the receiver. */
  public record Manifest(
      int senderId,
      int receiverId,
      String receiverName,
      Subscription subscription,
      long rowCount,
      ChunkedPayload payload) {}

  /** Returns the chunks to write. */
  @FunctionalInterface
  public interface ChunkSource {
    byte[] readChunk(int index) throws SQLException;
  }

  /** Takes the chunks that are read. */
  @FunctionalInterface
  public interface ChunkConsumer {
    void accept(Chunk chunk) throws SQLException;
  }

  private FirstCopyFile(
      Path path, Manifest manifest, long payloadOffset, ImmutableIntArray checksums) {
    this.path = path;
    this.manifest = manifest;
    this.payloadOffset = payloadOffset;
    this.checksums = checksums;
  }

  public static void writeFile(
      OutputStream output, Manifest manifest, ChunkSource chunks, OfficeCredentials sender)
      throws IOException, SQLException, GeneralSecurityException {
    Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
    signature.initSign(sender.privateKey());
    byte[] encodedManifest = Json.encode(manifest);
    output.write(PREFIX);
    writeField(output, encodedManifest);
    writeField(output, sender.certificate().getEncoded());
    signature.update(PREFIX);
    signature.update(encodedManifest);
    for (int index = 0; index < manifest.payload().chunkCount(); index++) {
      byte[] bytes = chunks.readChunk(index);
      output.write(bytes);
      signature.update(bytes);
    }
    writeField(output, signature.sign());
  }

  /**
   * Reads all of {@code path}.
   *
   * @throws IllegalArgumentException unless an office of {@code authority} has written exactly that
   */
  public static FirstCopyFile verifyFile(Path path, X509Certificate authority) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new IllegalArgumentException(path + " is not a regular file");
    }
    try (DataInputStream input = openFile(path)) {
      if (!Arrays.equals(input.readNBytes(PREFIX.length), PREFIX)) {
        throw new IllegalArgumentException(
            path + " is not a first copy: expected the output of 'rowship office export-copy'");
      }
      byte[] encodedManifest = readField(input);
      byte[] encodedCertificate = readField(input);
      Manifest manifest = decodeManifest(encodedManifest);
      X509Certificate certificate = Certificates.parseCertificate(encodedCertificate);
      Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
      signature.initVerify(certificate.getPublicKey());
      signature.update(PREFIX);
      signature.update(encodedManifest);
      ImmutableIntArray.Builder checksums = ImmutableIntArray.builder();
      for (int index = 0; index < manifest.payload().chunkCount(); index++) {
        byte[] bytes = readChunk(input, manifest.payload(), index);
        signature.update(bytes);
        checksums.add(ChunkChecksum.computeChecksum(bytes));
      }
      if (!signature.verify(readField(input)) || input.read() >= 0) {
        throw new GeneralSecurityException("the signature does not match");
      }
      checkSender(path, certificate, authority, manifest.senderId());
      return new FirstCopyFile(
          path,
          manifest,
          PREFIX.length + 2L * Integer.BYTES + encodedManifest.length + encodedCertificate.length,
          checksums.build());
    } catch (EOFException e) {
      throw new IllegalArgumentException(
          "%s is truncated after %d bytes; copy it again".formatted(path, Files.size(path)), e);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(path + " is damaged; copy it again", e);
    }
  }

  public Manifest getManifest() {
    return manifest;
  }

  /** Reads the file again, and passes on only chunks that equal the verified ones. */
  public void forEachChunk(ChunkConsumer consumer) throws IOException, SQLException {
    try (DataInputStream input = openFile(path)) {
      input.skipNBytes(payloadOffset);
      for (int index = 0; index < checksums.length(); index++) {
        byte[] bytes = readChunk(input, manifest.payload(), index);
        if (ChunkChecksum.computeChecksum(bytes) != checksums.get(index)) {
          throw new IOException(path + " has changed while it was being read; copy it again");
        }
        consumer.accept(new Chunk(manifest.payload().id(), index, bytes));
      }
    }
  }

  private static void checkSender(
      Path path, X509Certificate certificate, X509Certificate authority, int senderId) {
    try {
      certificate.verify(authority.getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          path + " is from another network, or its certificate is damaged", e);
    }
    if (Certificates.isInvitation(certificate)
        || Certificates.getOfficeId(certificate) != senderId) {
      throw new IllegalArgumentException(path + " is not signed by its sender, office " + senderId);
    }
  }

  private static Manifest decodeManifest(byte[] encoded) throws GeneralSecurityException {
    try {
      Manifest manifest = Json.decode(encoded, Manifest.class);
      ChunkedPayload payload = manifest.payload();
      if (payload == null
          || payload.chunkCount() < 1
          || payload.chunkCount() - 1 != (payload.byteCount() - 1) / ChunkedPayload.CHUNK_BYTES
          || payload.byteCount() < 1) {
        throw new GeneralSecurityException("the manifest has the payload " + payload);
      }
      return manifest;
    } catch (IllegalArgumentException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static DataInputStream openFile(Path path) throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(path)));
  }

  private static byte[] readChunk(DataInputStream input, ChunkedPayload payload, int index)
      throws IOException {
    long remainingBytes = payload.byteCount() - (long) index * ChunkedPayload.CHUNK_BYTES;
    byte[] bytes = new byte[(int) Math.min(ChunkedPayload.CHUNK_BYTES, remainingBytes)];
    input.readFully(bytes);
    return bytes;
  }

  private static byte[] readField(DataInputStream input)
      throws IOException, GeneralSecurityException {
    int length = input.readInt();
    if (length < 0 || length > MAX_FIELD_BYTES) {
      throw new GeneralSecurityException("a field has the length " + length);
    }
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }

  private static void writeField(OutputStream output, byte[] bytes) throws IOException {
    output.write(Ints.toByteArray(bytes.length));
    output.write(bytes);
  }
}
