package org.rowship.operations.status;

import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import org.rowship.operations.status.NetworkStatus.Problem;

/**
 * A problem, and the other offices whose problem differs from it only in the office's name and in
 * quantities.
 */
public record ProblemGroup(Problem first, List<String> similarOffices) {
  private static final int MIN_GROUP_SIZE = 4;

  /** Digits after a letter or a hyphen are part of a name, such as hub-2. */
  private static final Pattern QUANTITY =
      Pattern.compile("(?<![\\p{L}\\p{N}_.-])\\d[\\d.,:]*( (s|min|h|d|[kMGT]?B)\\b)?");

  /** Keeps the order of {@code problems}. */
  public static List<ProblemGroup> groupProblems(List<Problem> problems) {
    return Multimaps.index(problems, ProblemGroup::getPattern).asMap().values().stream()
        .flatMap(
            similar ->
                (similar.size() < MIN_GROUP_SIZE
                        ? listSingletons(similar)
                        : List.of(createGroup(similar)))
                    .stream())
        .toList();
  }

  static List<ProblemGroup> listSingletons(Collection<Problem> problems) {
    return problems.stream().map(problem -> new ProblemGroup(problem, List.of())).toList();
  }

  private static ProblemGroup createGroup(Collection<Problem> problems) {
    return new ProblemGroup(
        problems.iterator().next(), problems.stream().skip(1).map(Problem::office).toList());
  }

  /** Returns a text that is equal for similar problems. */
  static String getPattern(Problem problem) {
    return problem.severity()
        + QUANTITY.matcher(problem.message().replace(problem.office(), "OFFICE")).replaceAll("N");
  }
}
