package org.rowship.core.topology;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import org.jspecify.annotations.Nullable;

/**
 * Why a connection ends. Programs decide by {@code kind} and its fields, and {@code text} is for
 * operators. A peer of release 0.3.0 exchanges only the text, so {@code Format3CloseText} depends
 * on the wording of the factory methods for the kinds that it knows.
 *
 * @param office the office that {@code kind} describes
 * @param priority of the connected agent, for {@link Kind#CLONE}
 * @param runId of the connected agent, for {@link Kind#CLONE}; {@link #UNKNOWN_RUN_ID} if that
 *     agent or the sender precedes format 5
 * @param key the one that has replaced the peer's, for {@link Kind#REPLACED_KEY}
 * @param promotions those that the sender knows, since a refused office gets no {@link Revocations}
 */
public record CloseReason(
    Kind kind,
    String text,
    @Nullable Office office,
    long priority,
    long runId,
    @Nullable OfficeKey key,
    @Nullable Promotions promotions) {
  public static final long UNKNOWN_RUN_ID = 0;

  /** It is sent by name. A peer reads a name that it does not know as {@link #OTHER}. */
  public enum Kind {
    /** No decision depends on the reason. */
    @JsonEnumDefaultValue
    OTHER,
    /** The dialer is not a child of the dialed office. {@code office} is its parent, if known. */
    NOT_A_CHILD,
    /** {@code office} is retired. */
    RETIRED,
    /** Another agent of the dialer's office is connected. */
    CLONE,
    /** The peer's office has enrolled again, with {@code key}. */
    REPLACED_KEY
  }

  /** Creates a reason whose {@code kind} has no fields. */
  public CloseReason(Kind kind, String text) {
    this(kind, text, null, 0);
  }

  public CloseReason(Kind kind, String text, @Nullable Office office, long priority) {
    this(kind, text, office, priority, UNKNOWN_RUN_ID, null, null);
  }

  static CloseReason ofReplacedKey(String officeName, OfficeKey key) {
    return new CloseReason(
        Kind.REPLACED_KEY,
        officeName + " has joined again with another key, so its earlier server is refused",
        null,
        0,
        UNKNOWN_RUN_ID,
        key,
        null);
  }

  public static CloseReason ofText(String text) {
    return new CloseReason(Kind.OTHER, text);
  }

  public static CloseReason ofWrongParent(Office child, Office dialed, @Nullable Office parent) {
    String text = child.name() + " is not a child of " + dialed.name();
    if (parent == null || parent.address() == null) {
      return new CloseReason(Kind.NOT_A_CHILD, text);
    }
    return new CloseReason(
        Kind.NOT_A_CHILD,
        text
            + "; its parent is "
            + parent.name()
            + " (office "
            + parent.id()
            + ") at "
            + parent.address(),
        new Office(parent.id(), parent.name(), Office.NONE, parent.address(), false),
        0);
  }

  public static CloseReason ofRetirement(Office office) {
    return new CloseReason(Kind.RETIRED, office.name() + " is retired", office, 0);
  }

  public static CloseReason ofClone(long priority) {
    return ofClone(priority, UNKNOWN_RUN_ID);
  }

  public static CloseReason ofClone(long priority, long runId) {
    return new CloseReason(
        Kind.CLONE,
        "another agent of this office is connected, with priority " + priority,
        null,
        priority,
        runId,
        null,
        null);
  }

  /** Returns the parent that a refusal names. Only its ID, name and address are set. */
  public @Nullable Office findReferral() {
    return kind == Kind.NOT_A_CHILD ? office : null;
  }

  public boolean statesRetirementOf(String officeName) {
    return kind == Kind.RETIRED && office != null && office.name().equals(officeName);
  }

  public CloseReason withText(String newText) {
    return new CloseReason(kind, newText, office, priority, runId, key, promotions);
  }

  public CloseReason withPromotions(Promotions known) {
    return known.attempts().isEmpty()
        ? this
        : new CloseReason(kind, text, office, priority, runId, key, known);
  }
}
