package org.rowship.core.change;

import org.jspecify.annotations.Nullable;

/**
 * What a change's stamp does not show. Format 3 drops it, so {@link #UNSPECIFIED} proves nothing.
 *
 * @param isEdit whether an application made the change, which is then no token transfer
 * @param newKey for the delete of an updated key, the new key's values as a JSON array. The array
 *     is empty if it would exceed {@link #MAX_NEW_KEY_BYTES}
 */
public record ChangeKind(boolean isEdit, @Nullable String newKey) {
  /** Bounds what the kinds add to a block. */
  public static final int MAX_NEW_KEY_BYTES = 256;

  public static final ChangeKind UNSPECIFIED = new ChangeKind(false, null);

  /**
   * Only for a change whose stamp {@link Stamp#mayBeTransfer may be a transfer's}, or whose table
   * has a list of writers.
   */
  public static final ChangeKind EDIT = new ChangeKind(true, null);

  public static ChangeKind ofKeyChange(String newKey) {
    return new ChangeKind(true, newKey);
  }
}
