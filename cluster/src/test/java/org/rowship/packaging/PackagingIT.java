package org.rowship.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.config.JvmProfile;

/** Runs the packages that {@code mvn package} has built, outside the checkout. */
class PackagingIT {
  private static final String VERSION = System.getProperty("rowship.version");

  @TempDir Path directory;

  private String runScript(String script) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-euo", "pipefail", "-c", script).directory(directory.toFile());
    builder.environment().put("XDG_CACHE_HOME", directory.resolve("cache").toString());
    builder.environment().put("TARGET", Path.of("target").toAbsolutePath().toString());
    builder.environment().put("VERSION", VERSION);
    return Commands.runCommand(script, builder, "");
  }

  @Test
  void theTarballRunsFromAPathWithASpaceAndSurvivesConcurrentFirstUse() throws IOException {
    runScript(
        "mkdir 'a b'; tar -xzf \"$TARGET/rowship-$VERSION.tar.gz\" -C 'a b'; ln -s \"a b/rowship-$VERSION/bin/rowship\" rowship");
    assertThat(runScript("for index in 1 2 3; do ./rowship --version & done; wait").lines())
        .containsExactlyElementsOf(
            IntStream.range(0, 3).mapToObj(index -> "Rowship " + VERSION).toList());
    assertThat(runScript("XDG_CACHE_HOME=/dev/null ./rowship --version"))
        .isEqualTo("Rowship " + VERSION);
    assertThat(directory.resolve("a b/rowship-" + VERSION))
        .isDirectoryContaining("glob:**/LICENSE");
  }

  @Test
  void theLauncherStartsAnAgentWithTheProfileInItsDirectory() throws IOException {
    runScript("tar -xzf \"$TARGET/rowship-$VERSION.tar.gz\" --strip-components 1");
    for (JvmProfile profile : JvmProfile.values()) {
      JvmProfile.openFile(directory.resolve("an office")).write(profile);
      assertThat(printAgentProperties("--directory 'an office'"))
          .contains("rowship.jvmProfile = " + profile);
    }
    assertThat(printAgentProperties("--directory=missing"))
        .contains("rowship.jvmProfile = STANDARD");
  }

  private String printAgentProperties(String arguments) throws IOException {
    return runScript(
        "ROWSHIP_JAVA_OPTIONS=-XshowSettings:properties bin/rowship run --help " + arguments);
  }

  @Test
  void theDebianPackagePassesLintian() throws IOException {
    runScript(
        "lintian --allow-root --fail-on error,warning \"$TARGET/rowship_${VERSION}_all.deb\"");
  }

  @Test
  void theClassArchiveDoesNotDependOnTheTimeZone() throws IOException {
    runScript("tar -xzf \"$TARGET/rowship-$VERSION.tar.gz\"");
    String listArchives = " rowship-$VERSION/bin/rowship --version; ls cache/rowship";
    assertThat(runScript("TZ=UTC0" + listArchives))
        .contains(".jsa")
        .isEqualTo(runScript("TZ=CET-1" + listArchives));
  }

  @Test
  void theDebianPackageHasTheCommandTheUnitAndCompletion() throws IOException {
    runScript("dpkg-deb --extract \"$TARGET/rowship_${VERSION}_all.deb\" .");
    assertThat(runScript("usr/bin/rowship --version")).isEqualTo("Rowship " + VERSION);
    assertThat(
            runScript(
                "ROWSHIP_JAVA_OPTIONS=-Xlog:class+load usr/bin/rowship run --help | grep 'org.rowship.app.cli.Main '"))
        .contains("shared objects file");
    assertThat(Files.readAllLines(directory.resolve("lib/systemd/system/rowship.service")))
        .containsAll(List.of("User=rowship", "ExecStart=/usr/bin/rowship run"));
    assertThat(
            runScript(
                """
                set +eu
                PATH=$PWD/usr/bin:$PATH
                source usr/share/bash-completion/completions/rowship
                COMP_LINE='rowship office inv' COMP_WORDS=(rowship office inv) COMP_CWORD=2
                _complete_rowship
                echo "${COMPREPLY[@]}"
                """))
        .isEqualTo("invite");
  }
}
