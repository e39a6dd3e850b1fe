package org.rowship.core.topology;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One member of the network.
 *
 * @param id 1 to {@link #MAX_ID}
 * @param parentId {@link #NONE} for the head office
 * @param address the {@code host:port} that children dial; optional for an office without children
 */
public record Office(int id, String name, int parentId, @Nullable String address, boolean retired) {
  private static final Pattern NAME =
      Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N}_.-]{0,62}");

  public Office withParent(int newParentId) {
    return new Office(id, name, newParentId, address, retired);
  }

  public static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "office name '"
              + name
              + "' must be 1 to 63 letters, digits, '-', '_' or '.', and start with a letter or digit");
    }
  }

  /** The ID that stands for no office. */
  public static final int NONE = 0;

  /** A generated key has 12 bits for its home office. */
  public static final int MAX_ID = 4095;
}
