package org.rowship.core.topology;

import java.util.List;

/**
 * One office's fallbacks: a row of {@code rowship.office_fallback}, or an entry of the network
 * file. Of an office's rows, the one with the highest {@code revision} is in force. A restored head
 * office can repeat a revision; then an operator's list wins, and then the highest {@code id}.
 *
 * @param id unique among stored rows; 0 in a row that is not stored
 * @param fallbackIds in the order of preference
 * @param isDefault whether the head office replaces {@code fallbackIds} when the tree changes
 * @param isStandby whether the office is a standby
 */
public record FallbackRow(
    long id,
    int revision,
    int officeId,
    List<Integer> fallbackIds,
    boolean isDefault,
    boolean isStandby) {
  public FallbackRow {
    fallbackIds = List.copyOf(fallbackIds);
  }

  /** Returns the row of an office whose operator has listed {@code fallbackIds}. */
  public static FallbackRow ofList(int officeId, List<Integer> fallbackIds) {
    return new FallbackRow(0, 0, officeId, fallbackIds, false, false);
  }

  /** Returns the row of an office that is to get the default fallbacks. */
  public static FallbackRow ofDefault(int officeId) {
    return new FallbackRow(0, 0, officeId, List.of(), true, false);
  }

  public FallbackRow withRevision(int newRevision) {
    return new FallbackRow(id, newRevision, officeId, fallbackIds, isDefault, isStandby);
  }

  public FallbackRow withStandby(boolean newIsStandby) {
    return new FallbackRow(id, revision, officeId, fallbackIds, isDefault, newIsStandby);
  }
}
