package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.subset.Subscription;
import org.rowship.platform.pki.CertificateAuthority;
import org.rowship.platform.pki.OfficeCredentials;

final class FirstCopyFileTest {
  private static final List<byte[]> CHUNKS =
      List.of(new byte[ChunkedPayload.CHUNK_BYTES], new byte[] {1, 2, 3});
  private static final FirstCopyFile.Manifest MANIFEST =
      new FirstCopyFile.Manifest(
          1,
          2,
          "depot",
          Subscription.of(List.of("10")),
          5,
          new ChunkedPayload(-7, 2, ChunkedPayload.CHUNK_BYTES + 3));

  @TempDir Path directory;
  private OfficeCredentials sender;
  private byte[] content;

  @BeforeEach
  void createContent() throws Exception {
    CertificateAuthority.generate().issueCredentials(1, directory);
    sender = OfficeCredentials.read(directory);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    FirstCopyFile.writeFile(output, MANIFEST, CHUNKS::get, sender);
    content = output.toByteArray();
  }

  private FirstCopyFile verifyContent(byte[] bytes) throws IOException {
    return FirstCopyFile.verifyFile(
        Files.write(directory.resolve("copy"), bytes), sender.authorityCertificate());
  }

  @Test
  void returnsTheManifestAndTheChunks() throws Exception {
    FirstCopyFile file = verifyContent(content);
    List<byte[]> chunks = new ArrayList<>();
    file.forEachChunk(chunk -> chunks.add(chunk.bytes()));

    assertThat(file.getManifest()).isEqualTo(MANIFEST);
    assertThat(chunks).containsExactlyElementsOf(CHUNKS);
  }

  @Test
  void refusesATruncatedExtendedOrChangedFile() {
    // The indexes are in the prefix, the manifest and its length, both chunks and the signature.
    for (int index :
        new int[] {0, 21, 24, 25, 40, 100, 20_000, content.length - 77, content.length - 1}) {
      byte[] changed = content.clone();
      changed[index] ^= 1;
      assertThatThrownBy(() -> verifyContent(changed)).isInstanceOf(IllegalArgumentException.class);
      assertThatThrownBy(() -> verifyContent(Arrays.copyOf(content, index)))
          .hasMessageContaining(index == 0 ? "is not a first copy" : "is truncated");
    }
    assertThatThrownBy(() -> verifyContent(Arrays.copyOf(content, content.length + 1)))
        .hasMessageContaining("is damaged");
  }

  @Test
  void refusesAFileOfAnotherNetwork() throws Exception {
    CertificateAuthority.generate().issueCredentials(1, directory);
    sender = OfficeCredentials.read(directory);

    assertThatThrownBy(() -> verifyContent(content)).hasMessageContaining("from another network");
  }

  @Test
  void refusesAChunkThatChangesAfterTheVerification() throws Exception {
    FirstCopyFile file = verifyContent(content);
    content[20_000] ^= 1;
    Files.write(directory.resolve("copy"), content);
    List<Object> chunks = new ArrayList<>();

    assertThatThrownBy(() -> file.forEachChunk(chunks::add)).hasMessageContaining("has changed");
    assertThat(chunks).isEmpty();
  }
}
