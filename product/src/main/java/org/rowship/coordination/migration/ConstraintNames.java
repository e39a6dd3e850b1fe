package org.rowship.coordination.migration;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;

/**
 * Gives a table's unique indexes and constraints the names that they have at the head office. A
 * script identifies them by name, and a local index or constraint changes the names that PostgreSQL
 * generates, and satisfies {@code IF NOT EXISTS}.
 */
final class ConstraintNames {
  private static final String QUERY = Sql.readScript("named_constraints.sql");
  private static final int MAX_PREFIX_LENGTH = 12;

  /**
   * An index or a constraint. Both {@code uniqueStructure} and {@code definition} are digests.
   *
   * @param uniqueStructure omits expressions, whose text can differ between PostgreSQL versions;
   *     null unless it is a unique or exclusion index
   */
  record Entry(String name, boolean isIndex, @Nullable String uniqueStructure, String definition) {
    boolean restrictsRows() {
      return !isIndex || uniqueStructure != null;
    }

    boolean hasNameOf(Entry other) {
      return isIndex == other.isIndex && name.equals(other.name);
    }
  }

  /** What restricts the rows of a table at the head office, before and after a script. */
  record Effect(List<Entry> before, List<Entry> after, List<String> newIndexNames) {
    static Effect of(List<Entry> before, List<Entry> after) {
      List<Entry> restrictions = after.stream().filter(Entry::restrictsRows).toList();
      return new Effect(
          before.stream().filter(Entry::restrictsRows).toList(),
          restrictions,
          restrictions.stream()
              .filter(entry -> entry.isIndex() && before.stream().noneMatch(entry::hasNameOf))
              .map(Entry::name)
              .toList());
    }
  }

  private record LocalEntry(Entry entry, String renameCommand) {}

  private final Connection connection;
  private final String tableName;

  ConstraintNames(Connection connection, String tableName) {
    this.connection = connection;
    this.tableName = tableName;
  }

  List<Entry> readEntries() throws SQLException {
    return readLocalEntries().stream().map(LocalEntry::entry).toList();
  }

  /** Must precede the script of {@code migration}. */
  static void prepareNames(Connection connection, Catalog catalog, Migration migration)
      throws SQLException {
    if (migration.constraintEffects() != null) {
      for (Map.Entry<Integer, Effect> entry : migration.constraintEffects().entrySet()) {
        new ConstraintNames(connection, catalog.getTable(entry.getKey()).name())
            .prepareTable(entry.getValue());
      }
    }
  }

  private void prepareTable(Effect expected) throws SQLException {
    assignNames(expected.before());
    for (LocalEntry local : readLocalEntries()) {
      if (!local.entry().restrictsRows()
          && expected.newIndexNames().contains(local.entry().name())) {
        releaseName(local);
      }
    }
  }

  /**
   * Must follow the script. A difference that was there {@code before} it is left to {@code
   * verify}, because only a later migration can remove it.
   */
  void checkEffect(List<Entry> before, Effect expected) throws SQLException {
    assignNames(expected.after());
    List<Entry> after = readEntries();
    if (countDifferences(after, expected.after()) > countDifferences(before, expected.before())) {
      throw new IllegalArgumentException(
          "%s would have the unique indexes %s, but has %s at the head office; create, rename or drop indexes at this office until the script's index names mean the same as there"
              .formatted(tableName, listUniqueNames(after), listUniqueNames(expected.after())));
    }
  }

  private void assignNames(List<Entry> expectedEntries) throws SQLException {
    List<LocalEntry> locals = readLocalEntries();
    for (Entry expected : expectedEntries) {
      List<LocalEntry> matches =
          locals.stream()
              .filter(local -> local.entry().definition().equals(expected.definition()))
              .toList();
      LocalEntry misnamed =
          matches.stream()
              .filter(local -> !expectedEntries.contains(local.entry()))
              .findFirst()
              .orElse(null);
      if (misnamed != null && matches.stream().map(LocalEntry::entry).noneMatch(expected::equals)) {
        for (LocalEntry local : locals) {
          if (local.entry().hasNameOf(expected)) {
            releaseName(local);
          }
        }
        // An object of another table can have the name.
        Sql.execute(
            connection,
            "DO "
                + Sql.quoteLiteral(
                    "BEGIN %s; EXCEPTION WHEN duplicate_table OR duplicate_object THEN END"
                        .formatted(
                            misnamed.renameCommand() + Sql.quoteIdentifier(expected.name()))));
        locals = readLocalEntries();
      }
    }
  }

  private void releaseName(LocalEntry local) throws SQLException {
    // PostgreSQL truncates the name to 63 bytes, so the unique part comes first.
    String prefix =
        Sql.queryString(
            connection, "SELECT left('local_' || gen_random_uuid(), ?)", MAX_PREFIX_LENGTH);
    Sql.execute(
        connection,
        local.renameCommand() + Sql.quoteIdentifier(prefix + "_" + local.entry().name()));
  }

  private List<LocalEntry> readLocalEntries() throws SQLException {
    return Sql.query(
        connection,
        QUERY,
        row ->
            new LocalEntry(
                new Entry(row.getString(1), row.getBoolean(2), row.getString(4), row.getString(5)),
                row.getString(3)),
        tableName);
  }

  private static int countDifferences(List<Entry> actual, List<Entry> expected) {
    Multiset<String> first = collectStructures(actual);
    Multiset<String> second = collectStructures(expected);
    return first.size() + second.size() - 2 * Multisets.intersection(first, second).size();
  }

  /** Counts exact duplicates once, since each office can have its own. */
  private static Multiset<String> collectStructures(List<Entry> entries) {
    Multiset<String> structures = HashMultiset.create();
    Set<String> definitions = new HashSet<>();
    for (Entry entry : entries) {
      if (entry.uniqueStructure() != null && definitions.add(entry.definition())) {
        structures.add(entry.uniqueStructure());
      }
    }
    return structures;
  }

  private static List<String> listUniqueNames(List<Entry> entries) {
    return entries.stream()
        .filter(entry -> entry.uniqueStructure() != null)
        .map(Entry::name)
        .toList();
  }
}
