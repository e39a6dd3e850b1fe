package org.rowship.simulation;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.Loser;
import org.rowship.core.version.ChangeId;

/**
 * Records the transactions on the {@link Account}, and checks the converged row against those that
 * survived.
 */
final class AccountHistory {
  static final RowKey KEY = TableId.ACCOUNT.createKey(0);

  private final History history;
  private final Map<ChangeId, Commit> commits = new LinkedHashMap<>();

  enum Author {
    USER,
    OPERATOR,
    MERGER
  }

  /**
   * One transaction.
   *
   * @param account the row's new values; null for a delete or a change of another table
   * @param resolvedId the loser that it resolves, or null
   * @param replacedId the winner that it logs as replaced, or null
   */
  record Commit(
      int number,
      Author author,
      Change change,
      Account account,
      int movement,
      ChangeId resolvedId,
      ChangeId replacedId) {}

  AccountHistory(History history) {
    this.history = history;
  }

  int getNextNumber() {
    return commits.size();
  }

  void recordEdit(Change change, Account account, int movement) {
    commits.put(
        change.id(),
        new Commit(getNextNumber(), Author.USER, change, account, movement, null, null));
  }

  void recordResolution(
      Author author, Change change, Account account, ChangeId resolvedId, ChangeId replacedId) {
    commits.put(
        change.id(),
        new Commit(getNextNumber(), author, change, account, 0, resolvedId, replacedId));
  }

  /** Returns null for a delete. */
  Account getAccount(ChangeId id) {
    return commits.get(id).account();
  }

  int sumMovements(Disk disk) {
    return streamCommits(disk).mapToInt(Commit::movement).sum();
  }

  List<Change> listOpenLosers(Disk disk) {
    Set<ChangeId> resolvedIds =
        streamCommits(disk).map(Commit::resolvedId).collect(Collectors.toSet());
    return disk.rows.get(KEY).losers().stream()
        .filter(Loser::isReported)
        .map(Loser::change)
        .filter(loser -> !resolvedIds.contains(loser.id()))
        .toList();
  }

  void checkRules(Disk disk) {
    List<Commit> writes = listWrites(disk);
    List<Commit> merges = writes.stream().filter(write -> write.author() == Author.MERGER).toList();
    history.check(
        Promise.MERGE_TERMINATION,
        2 * merges.size() <= writes.size(),
        () -> merges.size() + " of " + writes.size() + " writes are merges");

    Row row = disk.rows.get(KEY);
    Set<ChangeId> accountedIds = new HashSet<>(row.getLoserIds(loser -> true));
    accountedIds.add(row.winner().id());
    // The note of each of these changes is still shown, or a user or an operator has replaced it.
    Set<ChangeId> decidedIds = new HashSet<>(Set.of(row.winner().id()));
    listOpenLosers(disk).forEach(loser -> decidedIds.add(loser.id()));
    for (Commit write : writes) {
      accountedIds.add(write.author() == Author.USER ? write.change().base() : write.replacedId());
      if (write.author() == Author.OPERATOR) {
        Collections.addAll(decidedIds, write.resolvedId(), write.replacedId());
      } else if (write.author() == Author.MERGER) {
        history.check(
            Promise.MERGE_RETENTION,
            Stream.of(write.change().base(), write.resolvedId())
                .filter(Objects::nonNull)
                .allMatch(id -> getAccount(id) != null),
            () -> write + " undoes a delete");
      } else if (write.account() == null || write.account().note() == write.number()) {
        decidedIds.add(write.change().base());
      }
    }
    Set<Integer> decidedNotes =
        decidedIds.stream()
            .filter(commits::containsKey)
            .map(this::getAccount)
            .filter(Objects::nonNull)
            .map(Account::note)
            .collect(Collectors.toSet());
    for (Commit write : writes) {
      history.check(
          Promise.MERGE_RETENTION,
          accountedIds.contains(write.change().id()),
          () -> write + " is overwritten without a log entry");
      history.check(
          Promise.MERGE_RETENTION,
          write.account() == null || decidedNotes.contains(write.account().note()),
          () -> "the note of " + write + " is dropped");
    }
  }

  /** Requires that users have edited only the columns that the function returns. */
  void checkRecipes(Disk disk) {
    List<Commit> edits =
        listWrites(disk).stream().filter(write -> write.author() == Author.USER).toList();
    List<Commit> addressEdits =
        edits.stream().filter(edit -> edit.account().address().value() == edit.number()).toList();
    Set<Integer> replacedValues =
        addressEdits.stream()
            .filter(edit -> edit.number() > 0)
            .map(edit -> getAccount(edit.change().base()).address().value())
            .collect(Collectors.toSet());
    Account account = getAccount(disk.rows.get(KEY).winner().id());
    checkValue("open conflict count", listOpenLosers(disk).size(), 0);
    checkValue(
        "status",
        account.status(),
        edits.stream().mapToInt(edit -> edit.account().status()).max().orElseThrow());
    checkValue(
        "address",
        account.address().value(),
        addressEdits.stream()
            .map(edit -> edit.account().address())
            .filter(address -> !replacedValues.contains(address.value()))
            .max(Comparator.naturalOrder())
            .orElseThrow()
            .value());
    checkValue("balance", account.balance(), sumMovements(disk));
  }

  private void checkValue(String name, int actual, int expected) {
    history.check(
        Promise.MERGE_RESULT,
        actual == expected,
        () -> "the " + name + " is " + actual + ", expected " + expected);
  }

  private List<Commit> listWrites(Disk disk) {
    return streamCommits(disk).filter(commit -> commit.change().key().equals(KEY)).toList();
  }

  private Stream<Commit> streamCommits(Disk disk) {
    return commits.values().stream()
        .filter(commit -> disk.visibleIds.contains(commit.change().id()));
  }
}
