package org.rowship;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LayerArchitectureTest {
  private static final List<String> ASCENDING_LAYERS =
      Stream.of("core", "platform", "storage", "replication", "coordination", "operations", "app")
          .map(name -> "org.rowship." + name + "..")
          .toList();
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.rowship");

  @Test
  void eachClassIsInALayer() {
    classes().should().resideInAnyPackage(ASCENDING_LAYERS.toArray(String[]::new)).check(CLASSES);
  }

  @Test
  void layersImportOnlyDownward() {
    checkOrder(ASCENDING_LAYERS);
  }

  @Test
  void ruleRejectsTheReverseOrder() {
    assertThatThrownBy(() -> checkOrder(Lists.reverse(ASCENDING_LAYERS)))
        .hasMessageContaining("was violated");
  }

  @Test
  void packagesFormNoCycle() {
    slices().matching("org.rowship.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  /** Capture, shipping and apply meet only in the log. */
  @Test
  void pathOfAChangeNeverClimbsBack() {
    slices()
        .matching("org.rowship.replication.(capture|ship|apply)..")
        .should()
        .notDependOnEachOther()
        .check(CLASSES);
  }

  @Test
  void onlyTheTaskPackageStartsThreads() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.rowship.platform.task")
        .should()
        .callMethod(Thread.class, "start")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Executors.class, ThreadPoolExecutor.class)
        .check(CLASSES);
  }

  @Test
  void eachPackageStatesItsJob() {
    assertThat(
            CLASSES.stream()
                .map(
                    type ->
                        Path.of(
                            "src/main/java",
                            type.getPackageName().replace('.', '/'),
                            "package-info.java"))
                .distinct())
        .allMatch(Files::exists);
  }

  private static void checkOrder(List<String> layers) {
    for (int index = 1; index < layers.size(); index++) {
      noClasses()
          .that()
          .resideInAPackage(layers.get(index - 1))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(layers.subList(index, layers.size()).toArray(String[]::new))
          .check(CLASSES);
    }
  }
}
