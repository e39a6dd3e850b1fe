package org.rowship.simulation;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The row that has a merge function. It has a column for each documented recipe.
 *
 * @param status merges to the maximum
 * @param address merges to the latest
 * @param balance merges to the sum of the movements
 * @param subtotals what each origin has added, which only a rejected recipe reads
 * @param note is unique to the edit that set it, and no merge function returns it
 */
record Account(int status, Address address, int balance, Set<Subtotal> subtotals, int note) {
  static final Account INITIAL = new Account(0, new Address(0, 0), 0, Set.of(), 0);

  /** A value that is unique to the edit that set it, and its timestamp column. */
  record Address(int timestamp, int value) implements Comparable<Address> {
    @Override
    public int compareTo(Address other) {
      return Comparator.comparingInt(Address::timestamp)
          .thenComparingInt(Address::value)
          .compare(this, other);
    }
  }

  record Subtotal(long origin, int editCount, int sum) {}

  Account withStatus(int newStatus) {
    return new Account(newStatus, address, balance, subtotals, note);
  }

  Account withAddress(Address newAddress) {
    return new Account(status, newAddress, balance, subtotals, note);
  }

  Account withBalance(int newBalance) {
    return new Account(status, address, newBalance, subtotals, note);
  }

  Account withNote(int newNote) {
    return new Account(status, address, balance, subtotals, newNote);
  }

  Account addMovement(long origin, int amount) {
    Subtotal last =
        collectLatestSubtotals(subtotals).getOrDefault(origin, new Subtotal(origin, 0, 0));
    Set<Subtotal> added = Set.of(new Subtotal(origin, last.editCount() + 1, last.sum() + amount));
    return new Account(
        status, address, balance + amount, Set.copyOf(Sets.union(subtotals, added)), note);
  }

  /** Applies the recipes, with the balance from the subtotals. */
  Account mergeColumns(Account loser) {
    Set<Subtotal> union = Set.copyOf(Sets.union(subtotals, loser.subtotals));
    int total = collectLatestSubtotals(union).values().stream().mapToInt(Subtotal::sum).sum();
    return new Account(
        Math.max(status, loser.status),
        Comparators.max(address, loser.address),
        total,
        union,
        note);
  }

  private static Map<Long, Subtotal> collectLatestSubtotals(Set<Subtotal> subtotals) {
    return subtotals.stream()
        .sorted(Comparator.comparingInt(Subtotal::editCount).thenComparingInt(Subtotal::sum))
        .collect(Collectors.toMap(Subtotal::origin, subtotal -> subtotal, (first, last) -> last));
  }
}
