package org.rowship.simulation;

import static org.rowship.simulation.AccountHistory.KEY;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.MergeRule;
import org.rowship.core.version.ChangeId;
import org.rowship.simulation.AccountHistory.Author;

/**
 * Models the users, the operators and the merger of the {@link Account}. The production {@link
 * MergeRule} decides about each loser.
 */
final class AccountWorkload {
  private final Environment environment;
  private final AccountHistory accounts;
  private final Scenario scenario;
  private final List<Edit> edits = new ArrayList<>();

  /** One in this many steps edits the row. */
  private final int editInterval;

  /**
   * The merges that are computed and not saved. They hold no lock, and end with the agent's
   * session.
   */
  private final Map<Agent, UnsavedMerge> unsavedMerges = new HashMap<>();

  private enum Scenario {
    /** Users edit only the columns that the function returns, so the final row must be exact. */
    RECIPES,
    /** Adds notes, deletes and operators. */
    MIXED,
    /** The function also fails or returns random values. */
    FAULTY_FUNCTION
  }

  private enum Edit {
    BALANCE,
    STATUS,
    ADDRESS,
    NOTE,
    DELETE
  }

  private record UnsavedMerge(Author author, ChangeId winnerId, ChangeId loserId, Account values) {}

  AccountWorkload(Environment environment) {
    this.environment = environment;
    accounts = new AccountHistory(environment.history());
    scenario =
        environment.isOneIn(2)
            ? Scenario.RECIPES
            : environment.pickItem(List.of(Scenario.MIXED, Scenario.FAULTY_FUNCTION));
    editInterval = environment.pickItem(List.of(3, 6, 15));
    Collections.nCopies(
            3,
            environment.isOneIn(2)
                ? List.of(Edit.BALANCE)
                : List.of(Edit.BALANCE, Edit.STATUS, Edit.ADDRESS))
        .forEach(edits::addAll);
    if (scenario != Scenario.RECIPES) {
      edits.addAll(environment.isOneIn(2) ? List.of(Edit.NOTE) : List.of(Edit.NOTE, Edit.DELETE));
    }
  }

  Change createFirstChange(ChangeId id) {
    Change change =
        new Change(
            KEY,
            KEY.tableId(),
            Samples.createImage(new byte[1], null),
            new Stamp(id, 1, 0, 0, 0),
            ChangeId.NONE);
    accounts.recordEdit(change, Account.INITIAL, 0);
    return change;
  }

  /** Sometimes edits the row, or starts an operator's merge. */
  void runUser(Agent agent) {
    Server server = agent.server;
    int editCount =
        environment.isOneIn(editInterval) ? environment.pickItem(List.of(1, 1, 2, 4)) : 0;
    for (int index = 0; index < editCount && server.isWritable(KEY); index++) {
      editRow(server, environment.pickItem(edits));
    }

    if (scenario != Scenario.RECIPES && server.isWritable(KEY) && environment.isOneIn(20)) {
      startManualMerge(agent);
    }
  }

  /** Saves a computed merge or examines one loser. Returns whether it did either. */
  boolean runMerger(Agent agent) {
    Server server = agent.server;
    if (!server.isWritable(KEY)) {
      return false;
    }
    UnsavedMerge unsaved = unsavedMerges.remove(agent);
    if (unsaved != null) {
      saveMerge(server, unsaved);
      return true;
    }
    if (agent.getOfficeId() != Membership.HEAD_ID
        && !environment.hasFault(Fault.MERGE_AT_EACH_OFFICE)) {
      return false;
    }
    List<Change> losers =
        accounts.listOpenLosers(server.getDisk()).stream()
            .filter(loser -> !server.getDisk().examinedLoserIds.contains(loser.id()))
            .toList();
    return !losers.isEmpty() && examineLoser(agent, environment.pickItem(losers));
  }

  void checkConvergedDisk(Disk disk, boolean isSilent) {
    environment
        .history()
        .check(Promise.MERGE_TERMINATION, isSilent, () -> "the healed network is never idle");
    accounts.checkRules(disk);
    if (scenario == Scenario.RECIPES) {
      accounts.checkRecipes(disk);
    }
  }

  private void editRow(Server server, Edit edit) {
    Account old =
        Objects.requireNonNullElse(accounts.getAccount(getWinner(server).id()), Account.INITIAL);
    int movement = edit == Edit.BALANCE ? environment.pickItem(List.of(-1, 1)) : 0;
    Account account =
        switch (edit) {
          case BALANCE -> old.addMovement(server.origin, movement);
          case STATUS -> old.withStatus(old.status() + environment.random().nextInt(1, 4));
          case ADDRESS -> old.withAddress(stampAddress(server, old, accounts.getNextNumber()));
          case NOTE -> old.withNote(accounts.getNextNumber());
          case DELETE -> null;
        };
    if (movement != 0 && environment.hasFault(Fault.COMMIT_MOVEMENT_SEPARATELY)) {
      accounts.recordEdit(insertEntry(server), null, movement);
      movement = 0;
    }
    accounts.recordEdit(server.commitRow(KEY, account == null), account, movement);
  }

  /** The user's trigger that maintains the timestamp column. The offices' clocks disagree. */
  private Account.Address stampAddress(Server server, Account old, int value) {
    int clock = accounts.getNextNumber() + server.getOfficeId() * 7 % 10;
    int minTimestamp =
        environment.hasFault(Fault.LET_TIMESTAMPS_DECREASE) ? 0 : old.address().timestamp() + 1;
    return new Account.Address(Math.max(clock, minTimestamp), value);
  }

  private boolean examineLoser(Agent agent, Change loser) {
    Server server = agent.server;
    Change winner = getWinner(server);
    boolean hasMissingBase =
        !server.getDisk().rows.get(KEY).missingBases().isEmpty()
            && !environment.hasFault(Fault.MERGE_DESPITE_MISSING_BASE);
    boolean areRows =
        (!winner.isDelete() && !loser.isDelete()) || environment.hasFault(Fault.MERGE_DELETES);
    boolean isSuspended = !agent.mayMerge() && !environment.hasFault(Fault.MERGE_WHILE_SUSPENDED);
    MergeRule.Action action =
        new MergeRule(winner.isDelete() && loser.isDelete(), areRows, false, hasMissingBase)
            .chooseAction(true, isSuspended);
    switch (action) {
      case KEEP_WINNER -> {
        accounts.recordResolution(Author.MERGER, insertEntry(server), null, loser.id(), null);
        markExamined(server, loser.id());
      }
      case CALL_FUNCTION ->
          callMergeFunction(server, getValues(winner.id()), getValues(loser.id()))
              .ifPresentOrElse(
                  values ->
                      unsavedMerges.put(
                          agent, new UnsavedMerge(Author.MERGER, winner.id(), loser.id(), values)),
                  () -> markExamined(server, loser.id()));
      case LEAVE_OPEN -> markExamined(server, loser.id());
      case WAIT -> {}
    }
    return action != MergeRule.Action.WAIT;
  }

  /** The user's function. An empty result stands for no row, an error or a timeout. */
  private Optional<Account> callMergeFunction(Server server, Account winner, Account loser) {
    if (scenario == Scenario.FAULTY_FUNCTION) {
      int value = environment.random().nextInt(1000);
      return loser.status() % 4 == 0
          ? Optional.empty()
          : Optional.of(
              new Account(
                  value, new Account.Address(value, value), value, Set.of(), winner.note()));
    }
    Account merged = winner.mergeColumns(loser);
    return Optional.of(
        environment.hasFault(Fault.SUM_SUBTOTALS)
            ? merged
            : merged.withBalance(accounts.sumMovements(server.getDisk())));
  }

  /** An operator picks a side for each column. */
  private void startManualMerge(Agent agent) {
    Change winner = getWinner(agent.server);
    List<Change> losers =
        accounts.listOpenLosers(agent.server.getDisk()).stream()
            .filter(loser -> !loser.isDelete())
            .toList();
    if (!winner.isDelete() && !losers.isEmpty()) {
      ChangeId loserId = environment.pickItem(losers).id();
      Supplier<Account> side = () -> getValues(environment.isOneIn(2) ? winner.id() : loserId);
      Account values =
          side.get()
              .withStatus(side.get().status())
              .withAddress(side.get().address())
              .withNote(side.get().note());
      unsavedMerges.putIfAbsent(
          agent, new UnsavedMerge(Author.OPERATOR, winner.id(), loserId, values));
    }
  }

  /** Models {@code rowship.merge_conflict}, which both the merger and an operator call. */
  private void saveMerge(Server server, UnsavedMerge merge) {
    ChangeId winnerId = getWinner(server).id();
    if (accounts.listOpenLosers(server.getDisk()).stream()
            .noneMatch(loser -> loser.id().equals(merge.loserId()))
        || (!winnerId.equals(merge.winnerId())
            && !environment.hasFault(Fault.MERGE_OVER_CHANGED_WINNER))) {
      return;
    }
    Account winner = getValues(winnerId);
    Account account = merge.values();
    if (merge.author() == Author.MERGER
        && winner.note() != getValues(merge.loserId()).note()
        && !environment.hasFault(Fault.DROP_UNMERGED_COLUMNS)) {
      markExamined(server, merge.loserId());
      return;
    }
    if (environment.hasFault(Fault.RUN_TRIGGER_FOR_MERGES)
        && !account.address().equals(winner.address())) {
      account = account.withAddress(stampAddress(server, winner, account.address().value()));
    }
    accounts.recordResolution(
        merge.author(),
        server.commitRow(KEY, false),
        account,
        environment.hasFault(Fault.LEAVE_MERGED_LOSER_OPEN) ? null : merge.loserId(),
        environment.hasFault(Fault.SKIP_REPLACED_WINNER_LOG) ? null : winnerId);
    environment.trace().recordEvent(Trace.Event.LOSER_MERGED);
  }

  private void markExamined(Server server, ChangeId loserId) {
    if (!environment.hasFault(Fault.FORGET_MERGE_FAILURES)) {
      server.database.commitAsynchronously(disk -> disk.examinedLoserIds.add(loserId));
    }
  }

  private Change insertEntry(Server server) {
    return server.commitRow(TableId.ENTRY.createKey(accounts.getNextNumber()), false);
  }

  /** Only a planted fault reads the values of a delete. */
  private Account getValues(ChangeId id) {
    return Objects.requireNonNullElse(accounts.getAccount(id), Account.INITIAL);
  }

  private static Change getWinner(Server server) {
    return server.getDisk().rows.get(KEY).winner();
  }
}
