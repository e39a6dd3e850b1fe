package org.rowship.core.version;

import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides how an office builds a migration's index after that migration has committed, and which
 * later migrations can run meanwhile.
 */
public final class IndexBuildRules {
  /** Reserved words of {@code CREATE INDEX}, and others by which no migration can break it. */
  private static final Set<String> KEYWORDS =
      Set.of(
          "create", "unique", "index", "if", "not", "exists", "on", "only", "using", "btree", "asc",
          "desc", "nulls", "where", "and", "or", "is", "null", "with", "set", "local", "to");

  /** With these, a statement can change objects that it does not name. */
  private static final Set<String> INDIRECT_KEYWORDS = Set.of("schema", "owned", "extension");

  /** The index under its temporary name. A build that is interrupted leaves an invalid one. */
  public enum IndexState {
    ABSENT,
    INVALID,
    VALID
  }

  /** The next step. A crash can follow each, so it depends only on the catalog. */
  public enum Step {
    BUILD,
    DROP,
    RENAME
  }

  private IndexBuildRules() {}

  public static Step selectStep(IndexState state) {
    return switch (state) {
      case ABSENT -> Step.BUILD;
      case INVALID -> Step.DROP;
      case VALID -> Step.RENAME;
    };
  }

  /**
   * Returns whether the result can depend on the order of an index's build and another migration.
   * Each argument has the keywords and identifiers of a script.
   */
  public static boolean dependsOnOrder(
      Collection<String> indexWords, Collection<String> migrationWords) {
    Set<String> names =
        indexWords.stream().filter(word -> !KEYWORDS.contains(word)).collect(Collectors.toSet());
    return !Collections.disjoint(names, migrationWords)
        || !Collections.disjoint(INDIRECT_KEYWORDS, migrationWords)
        || (migrationWords.contains("drop") && migrationWords.contains("cascade"));
  }
}
