package org.rowship.core.topology;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rowship.core.subset.Subscription;

/**
 * One member of the network.
 *
 * @param id 1 to {@link #MAX_ID}
 * @param parentId {@link #NONE} for the head office
 * @param address the {@code host:port} that children dial; optional for an office without children
 * @param subscription never changes. An office with one has no children
 */
public record Office(
    int id,
    String name,
    int parentId,
    @Nullable String address,
    boolean retired,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Subscription subscription) {
  private static final Pattern NAME =
      Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N}_.-]{0,62}");

  /** The JSON of a full office has no {@code subscription}. */
  public Office {
    subscription = Objects.requireNonNullElse(subscription, Subscription.NONE);
  }

  /** Creates a full office. */
  public Office(int id, String name, int parentId, @Nullable String address, boolean retired) {
    this(id, name, parentId, address, retired, Subscription.NONE);
  }

  public Office withParent(int newParentId) {
    return new Office(id, name, newParentId, address, retired, subscription);
  }

  public Office withAddress(@Nullable String newAddress) {
    return new Office(id, name, parentId, newAddress, retired, subscription);
  }

  public Office withSubscription(Subscription newSubscription) {
    return new Office(id, name, parentId, address, retired, newSubscription);
  }

  /** Returns whether it holds only some rows of the scoped tables. */
  @JsonIgnore
  public boolean isPartial() {
    return subscription.isPartial();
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
