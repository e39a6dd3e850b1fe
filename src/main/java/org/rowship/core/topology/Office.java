package org.rowship.core.topology;

import org.jspecify.annotations.Nullable;

/**
 * One member of the network.
 *
 * @param id 1 to {@link #MAX_ID}
 * @param parentId {@link #NONE} for the head office
 * @param address the {@code host:port} that children dial; optional for an office without children
 */
public record Office(int id, String name, int parentId, @Nullable String address, boolean retired) {
  /** The ID that stands for no office. */
  public static final int NONE = 0;

  public static final int MAX_ID = Short.MAX_VALUE;
}
