package org.rowship.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.CompositeArchRule;
import org.junit.jupiter.api.Test;

/** The core has no I/O, threads, clock or randomness, so that a simulation can drive it. */
class CoreArchitectureTest {
  private static final ArchRule IS_DETERMINISTIC =
      CompositeArchRule.of(
              classes()
                  .should()
                  .onlyDependOnClassesThat()
                  .resideInAnyPackage(
                      "org.rowship.core..",
                      "com.fasterxml.jackson.annotation",
                      "java.lang",
                      "java.lang.invoke",
                      "java.util",
                      "java.util.function",
                      "java.util.stream",
                      "java.util.regex",
                      "java.nio",
                      "java.nio.charset",
                      "java.time",
                      "org.jspecify..",
                      "com.google.common.base",
                      "com.google.common.collect",
                      "com.google.common.hash",
                      "com.google.common.math",
                      "com.google.common.primitives",
                      "com.github.luben.zstd"))
          .and(
              noClasses()
                  .should()
                  .dependOnClassesThat()
                  .haveNameMatching(
                      "java\\.lang\\.(Thread.*|Runtime|Process.*)|java\\.util\\.(Timer|Random|Date)|java\\.time\\.Clock|.*\\.Stopwatch"))
          .and(
              noClasses()
                  .should()
                  .callMethod(System.class, "nanoTime")
                  .orShould()
                  .callMethod(System.class, "currentTimeMillis")
                  .orShould()
                  .callMethod(java.time.Instant.class, "now"));

  @Test
  void coreIsDeterministic() {
    IS_DETERMINISTIC.check(importPackage("org.rowship.core"));
  }

  @Test
  void ruleRejectsAPackageWithThreadsAndAClock() {
    assertThatThrownBy(() -> IS_DETERMINISTIC.check(importPackage("org.rowship.platform.task")))
        .hasMessageContainingAll("java.lang.Thread", "nanoTime");
  }

  private static JavaClasses importPackage(String name) {
    return new ClassFileImporter()
        .withImportOption(new ImportOption.DoNotIncludeTests())
        .importPackages(name);
  }
}
