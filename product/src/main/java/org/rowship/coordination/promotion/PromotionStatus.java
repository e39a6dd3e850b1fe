package org.rowship.coordination.promotion;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.routing.Endpoint;

/**
 * How far the promotion of an office has come after one step. The command repeats the step.
 *
 * @param term of the office's attempt; 0 before the fence
 * @param retired the old head office and the other destroyed offices
 * @param newParents by the name of each active office that gets another parent
 * @param waitingFor null if {@code phase} has nothing to wait for
 */
public record PromotionStatus(
    Phase phase,
    long term,
    List<String> retired,
    Map<String, String> newParents,
    @Nullable String waitingFor) {
  public static final Endpoint<Request, PromotionStatus> ADVANCE =
      new Endpoint<>("promotion/advance", Request.class, PromotionStatus.class);

  /** The response names the offices that were fenced. */
  public static final Endpoint<Boolean, String[]> CANCEL =
      new Endpoint<>("promotion/cancel", Boolean.class, String[].class);

  /** The phases in their order. */
  public enum Phase {
    /** Nothing has changed. */
    CHECKING,
    /** The checks have passed, and a dry run ends. */
    READY,
    FENCING,
    /** The office is the head office, and waits for its children to know that. */
    COMMITTED,
    COMPLETE
  }

  /**
   * One step.
   *
   * @param without the names of the destroyed offices, apart from the head office
   * @param term that of the previous response
   */
  public record Request(List<String> without, boolean isDryRun, long term) {}
}
