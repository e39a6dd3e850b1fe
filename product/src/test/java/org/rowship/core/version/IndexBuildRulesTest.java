package org.rowship.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.version.IndexBuildRules.IndexState;
import org.rowship.core.version.IndexBuildRules.Step;

/**
 * An office runs random migrations ahead of its index builds, which crash at random. Its catalog
 * must become the head office's, which has run them in order.
 */
final class IndexBuildRulesTest {
  private static final int SEED_COUNT = 1000;
  private static final int MIGRATION_COUNT = 12;

  enum Fault {
    NONE,
    RENAMES_INVALID_INDEX,
    BUILDS_BESIDE_LEFTOVER,
    NEVER_WAITS,
    IGNORES_INDIRECT_DROPS,
    ALWAYS_WAITS
  }

  @Test
  void reachesTheHeadOfficesCatalog() {
    assertThat(findViolations(Fault.NONE)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "RENAMES_INVALID_INDEX, the catalogs differ",
    "BUILDS_BESIDE_LEFTOVER, a statement fails",
    "NEVER_WAITS, a statement fails",
    "IGNORES_INDIRECT_DROPS, a statement fails",
    "ALWAYS_WAITS, an unrelated migration waits"
  })
  void catchesPlantedFault(Fault fault, String expectedViolation) {
    assertThat(findViolations(fault)).contains(expectedViolation);
  }

  private static Set<String> findViolations(Fault fault) {
    Set<String> violations = new TreeSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Set<String> head = createCatalog();
      Deque<List<String>> migrations = new ArrayDeque<>();
      while (migrations.size() < MIGRATION_COUNT) {
        List<String> words = Splitter.on(' ').splitToList(createStatement(random));
        if (tryStatement(head, words)) {
          migrations.add(words);
        }
      }
      Set<String> office = createCatalog();
      if (!replayMigrations(office, migrations, random, fault, violations)) {
        violations.add("a statement fails");
      } else if (!office.equals(head)) {
        violations.add("the catalogs differ");
      }
    }
    return violations;
  }

  /** An entry is "table", "table index" or "table index function". */
  private static Set<String> createCatalog() {
    return new TreeSet<>(List.of("t0", "t1", "f"));
  }

  private static String createStatement(Random random) {
    String table = "t" + random.nextInt(4);
    String index = "i" + random.nextInt(4);
    return switch (random.nextInt(7)) {
      case 0, 1 -> "create index " + index + " on " + table;
      case 2 -> "create index " + index + " on " + table + " f";
      case 3 -> "drop index " + index;
      case 4 -> "alter table " + table + " rename to t" + random.nextInt(4);
      case 5 -> "drop type argument_of_the_function cascade";
      default -> "create table unrelated";
    };
  }

  /** Returns false, and changes nothing, if PostgreSQL would refuse the statement. */
  private static boolean tryStatement(Set<String> catalog, List<String> words) {
    String name = words.get(2);
    return switch (words.get(0) + " " + words.get(1)) {
      case "create index" ->
          catalog.containsAll(words.subList(4, words.size()))
              && catalog.stream().noneMatch(entry -> entry.contains(name))
              && catalog.add(words.get(4) + " " + name + (words.size() > 5 ? " f" : ""));
      case "drop index" -> catalog.removeIf(entry -> entry.contains(name));
      case "drop type" -> catalog.removeIf(entry -> entry.endsWith("f"));
      case "alter table" -> tryRename(catalog, name, words.get(5));
      default -> true;
    };
  }

  private static boolean tryRename(Set<String> catalog, String name, String newName) {
    if (!catalog.contains(name) || catalog.contains(newName)) {
      return false;
    }
    List<String> entries = new ArrayList<>(catalog);
    catalog.clear();
    entries.forEach(entry -> catalog.add(entry.replace(name, newName)));
    return true;
  }

  private static boolean replayMigrations(
      Set<String> catalog,
      Deque<List<String>> migrations,
      Random random,
      Fault fault,
      Set<String> violations) {
    Deque<List<String>> builds = new ArrayDeque<>();
    IndexState state = IndexState.ABSENT;
    while (!migrations.isEmpty() || !builds.isEmpty()) {
      if (!migrations.isEmpty() && random.nextBoolean()) {
        List<String> next = migrations.element();
        if (next.contains("on")) {
          builds.add(migrations.remove());
        } else if (builds.stream().noneMatch(build -> mustWait(build, next, fault))) {
          if (!tryStatement(catalog, migrations.remove())) {
            return false;
          }
        } else if (next.contains("unrelated")) {
          violations.add("an unrelated migration waits");
        }
      } else if (!builds.isEmpty()) {
        Step step = selectStep(state, fault);
        if (step == Step.BUILD && state != IndexState.ABSENT) {
          return false;
        } else if (step == Step.BUILD) {
          state = random.nextInt(3) == 0 ? IndexState.INVALID : IndexState.VALID;
          continue;
        } else if (step == Step.RENAME) {
          List<String> build = builds.remove();
          if (state == IndexState.VALID && !tryStatement(catalog, build)) {
            return false;
          }
        }
        state = IndexState.ABSENT;
      }
    }
    return true;
  }

  private static Step selectStep(IndexState state, Fault fault) {
    if (state == IndexState.INVALID && fault == Fault.RENAMES_INVALID_INDEX) {
      return Step.RENAME;
    }
    return IndexBuildRules.selectStep(
        state == IndexState.INVALID && fault == Fault.BUILDS_BESIDE_LEFTOVER
            ? IndexState.ABSENT
            : state);
  }

  private static boolean mustWait(List<String> build, List<String> migration, Fault fault) {
    return switch (fault) {
      case NEVER_WAITS -> false;
      case ALWAYS_WAITS -> true;
      case IGNORES_INDIRECT_DROPS ->
          IndexBuildRules.dependsOnOrder(
              build, migration.stream().filter(word -> !word.equals("cascade")).toList());
      default -> IndexBuildRules.dependsOnOrder(build, migration);
    };
  }
}
