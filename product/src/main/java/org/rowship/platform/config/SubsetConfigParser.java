package org.rowship.platform.config;

import java.util.List;
import java.util.Objects;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

/** The part of {@link NetworkConfigParser} for subscriptions and scopes. */
final class SubsetConfigParser {
  static final String SUBSCRIPTION_KEY = "subscription";
  static final String SCOPE_KEY = "scope";

  private SubsetConfigParser() {}

  static Subscription parseSubscription(YamlMapping officeEntry) {
    List<String> values = getNonemptyList(officeEntry, SUBSCRIPTION_KEY);
    try {
      return Subscription.of(values);
    } catch (IllegalArgumentException e) {
      throw officeEntry.createError(SUBSCRIPTION_KEY, String.valueOf(e.getMessage()));
    }
  }

  /** Refuses a subscription of the head office or of a parent. */
  static void checkPartialOffices(YamlMapping officeEntries, Topology topology) {
    for (Office office : topology.offices()) {
      boolean isHead = office.parentId() == Office.NONE;
      int partialId = isHead ? office.id() : office.parentId();
      if (topology.isPartial(partialId)) {
        String name = topology.getName(partialId);
        throw officeEntries
            .getMapping(name, "office '" + name + "'")
            .createError(
                SUBSCRIPTION_KEY,
                partialId == topology.getHead().id()
                    ? "the head office '%s' must hold all rows; remove its 'subscription'"
                        .formatted(name)
                    : "office '%s' must hold all rows, because it is the parent of '%s'; remove its 'subscription', or choose another parent"
                        .formatted(name, office.name()));
      }
    }
  }

  static ScopeConfig parseScope(YamlMapping tableEntry) {
    return new ScopeConfig(
        getNonemptyList(tableEntry, SCOPE_KEY), tableEntry.formatLocation(SCOPE_KEY));
  }

  /** Returns no values only if {@code key} is missing. */
  private static List<String> getNonemptyList(YamlMapping entry, String key) {
    List<String> values = entry.findStringList(key);
    if (values != null && values.isEmpty()) {
      throw entry.createError(
          key, "'" + key + "' is empty; list one or more values, or remove the key");
    }
    return Objects.requireNonNullElse(values, List.of());
  }
}
