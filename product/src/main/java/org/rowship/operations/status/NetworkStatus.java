package org.rowship.operations.status;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The whole tree, as {@code office} sees it.
 *
 * @param severity the highest of the problems
 * @param openConflicts at {@code office}; null if the count is unknown
 * @param openConflictsByTable empty if the count is unknown
 * @param secondsToConverge the highest estimate of any office; null if one has none
 * @param offices the active offices, each before its descendants
 */
public record NetworkStatus(
    String office,
    Instant generatedAt,
    Severity severity,
    List<Problem> problems,
    @Nullable Long openConflicts,
    Map<String, Long> openConflictsByTable,
    @Nullable Double secondsToConverge,
    List<OfficeStatus> offices) {

  @JsonIgnore
  public boolean isFromHeadOffice() {
    return offices.stream()
        .anyMatch(member -> member.parent() == null && member.name().equals(office));
  }

  /** Returns the problems of the offices that are not in the tree. */
  public List<Problem> listNonMemberProblems() {
    return problems.stream()
        .filter(
            problem -> offices.stream().noneMatch(member -> member.name().equals(problem.office())))
        .toList();
  }

  /** The exit codes are those of the Nagios plugin convention. */
  public enum Severity {
    OK(0),
    WARNING(1),
    CRITICAL(2);

    private final int exitCode;

    Severity(int exitCode) {
      this.exitCode = exitCode;
    }

    public int getExitCode() {
      return exitCode;
    }

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Something that needs attention at {@code office}. */
  public record Problem(Severity severity, String office, String message) {}
}
