package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.rowship.core.version.FormatVersion;

/** An office gets no upgrade from a build with its own format number, so each change needs one. */
class FormatFingerprintTest {
  private static final String RECORD_PROPERTY = "rowship.recordFormat";
  private static final int FIRST_RECORDED_FORMAT = 4;

  private static Map<String, String> checksums;

  @BeforeAll
  static void computeChecksums() throws Exception {
    checksums = FormatFingerprint.computeChecksums();
    Integer format = Integer.getInteger(RECORD_PROPERTY);
    if (format != null) {
      assertThat(format).as(RECORD_PROPERTY).isEqualTo(FormatVersion.CURRENT);
      Files.writeString(
          getFile(format), Joiner.on('\n').withKeyValueSeparator(' ').join(checksums) + "\n");
    }
  }

  @Test
  void buildHasTheFingerprintOfItsFormat() throws IOException {
    Map<String, String> recorded = readChecksums(FormatVersion.CURRENT);
    assertThat(listDifferences(Sets.union(recorded.keySet(), checksums.keySet()), recorded))
        .as(
            "the parts that differ from format %1$d. If it is released, raise FormatVersion.CURRENT. Then, or otherwise, run: mvn test -pl product -Dtest=FormatFingerprintTest -D%2$s=FORMAT",
            FormatVersion.CURRENT, RECORD_PROPERTY)
        .isEmpty();
  }

  @Test
  void scriptsThatRunOnceKeepTheirReleasedText() throws IOException {
    for (int format = FIRST_RECORDED_FORMAT; format < FormatVersion.CURRENT; format++) {
      Map<String, String> recorded = readChecksums(format);
      String upgradeDirectory = "sql/upgrade/format" + format + "/";
      Set<String> names =
          checksums.keySet().stream()
              .filter(
                  name ->
                      name.startsWith(upgradeDirectory)
                          || (name.startsWith("sql/tables/") && recorded.containsKey(name)))
              .collect(Collectors.toSet());
      assertThat(names).isNotEmpty();
      assertThat(listDifferences(names, recorded))
          .as("the scripts that a database of format %d never runs again; add new ones", format)
          .isEmpty();
    }
  }

  private static List<String> listDifferences(Set<String> names, Map<String, String> recorded) {
    return names.stream()
        .filter(name -> !Objects.equals(recorded.get(name), checksums.get(name)))
        .sorted()
        .toList();
  }

  private static Map<String, String> readChecksums(int format) throws IOException {
    return Splitter.on('\n')
        .omitEmptyStrings()
        .withKeyValueSeparator(' ')
        .split(Files.readString(getFile(format)));
  }

  private static Path getFile(int format) {
    return Path.of("src/test/fingerprints/format" + format + ".txt");
  }
}
