package org.rowship;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class LayerArchitectureTest {
  private static final List<String> LAYERS =
      List.of("core", "platform", "storage", "replication", "coordination", "operations", "app");

  @Test
  void layersImportOnlyDownward() throws IOException {
    List<String> upwardImports =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("org.rowship")
                .stream()
                .flatMap(source -> source.getDirectDependenciesFromSelf().stream())
                .filter(edge -> edge.getTargetClass().getPackageName().startsWith("org.rowship."))
                .filter(
                    edge ->
                        getLayerIndex(edge.getTargetClass()) > getLayerIndex(edge.getOriginClass()))
                .map(
                    edge ->
                        edge.getOriginClass().getPackageName()
                            + " -> "
                            + edge.getTargetClass().getPackageName())
                .distinct()
                .toList();
    assertThat(upwardImports)
        .isSubsetOf(
            Resources.readLines(
                Resources.getResource("frozen-upward-imports.txt"), StandardCharsets.UTF_8));
  }

  private static int getLayerIndex(JavaClass type) {
    return LAYERS.indexOf(Splitter.on('.').splitToList(type.getPackageName()).get(2));
  }
}
