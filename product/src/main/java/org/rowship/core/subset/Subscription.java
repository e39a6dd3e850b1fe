package org.rowship.core.subset;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;

/**
 * The scope values whose rows a partial office holds. A value matches a text column that has the
 * same text, and an integer column that has the same number. A full office has {@link #NONE}.
 */
public final class Subscription {
  public static final Subscription NONE = new Subscription(ImmutableSortedSet.of());

  private static final int MAX_VALUE_COUNT = 1000;
  private static final int MAX_VALUE_LENGTH = 100;

  private final ImmutableSortedSet<String> values;
  private final ImmutableSet<Object> keyValues;

  private Subscription(ImmutableSortedSet<String> values) {
    this.values = values;
    keyValues = ImmutableSet.builder().addAll(values).addAll(getIntegers()).build();
  }

  /**
   * Returns {@link #NONE} for no values, and throws {@link IllegalArgumentException} for a bad one.
   */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Subscription of(List<String> values) {
    if (values.size() > MAX_VALUE_COUNT) {
      throw new IllegalArgumentException(
          "the subscription has %d values; list at most %d, or omit it for a full office"
              .formatted(values.size(), MAX_VALUE_COUNT));
    }
    for (String value : values) {
      if (value.isEmpty()
          || value.length() > MAX_VALUE_LENGTH
          || !value.equals(value.strip())
          || value
              .chars()
              .anyMatch(
                  character ->
                      character == ',' || character == '$' || Character.isISOControl(character))) {
        throw new IllegalArgumentException(
            "the subscription value '%s' must be 1 to %d characters without commas, dollar signs, control characters or surrounding spaces"
                .formatted(value, MAX_VALUE_LENGTH));
      }
    }
    return new Subscription(ImmutableSortedSet.copyOf(values));
  }

  /** Returns the subscription that holds each key that one of {@code subscriptions} holds. */
  public static Subscription union(List<Subscription> subscriptions) {
    ImmutableSortedSet.Builder<String> values = ImmutableSortedSet.naturalOrder();
    subscriptions.forEach(subscription -> values.addAll(subscription.values));
    return subscriptions.contains(NONE) ? NONE : new Subscription(values.build());
  }

  public boolean isPartial() {
    return !values.isEmpty();
  }

  @JsonValue
  public List<String> getValues() {
    return values.asList();
  }

  /** Returns the values that an integer column can have. */
  public List<Long> getIntegers() {
    return values.stream().map(Longs::tryParse).filter(Objects::nonNull).distinct().toList();
  }

  /** Returns the values in the form of {@link Scope#readValues}. */
  public Set<Object> getKeyValues() {
    return keyValues;
  }

  /**
   * Returns whether an office with this subscription holds {@code key}, whose table has {@code
   * scope}.
   */
  public boolean holdsKey(RowKey key, Scope scope) {
    return !isPartial()
        || scope.isShared()
        || scope.readValues(key).stream().anyMatch(keyValues::contains);
  }

  public Encoder encode(Encoder output) {
    output.writeUnsigned(values.size());
    values.forEach(output::writeString);
    return output;
  }

  public static Subscription decode(Decoder input) {
    List<String> values = new ArrayList<>();
    for (int count = input.readCount("a subscription's value count"); count > 0; count--) {
      values.add(input.readString());
    }
    try {
      return of(values);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(String.valueOf(e.getMessage()), e);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Subscription subscription && values.equals(subscription.values);
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }

  /** Returns the values as {@code --subscription} takes them, or {@code none}. */
  @Override
  public String toString() {
    return isPartial() ? String.join(",", values) : "none";
  }
}
