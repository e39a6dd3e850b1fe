package org.rowship.operations.verify;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.operations.comparison.ComparisonProtocol;
import org.rowship.operations.comparison.ComparisonProtocol.TableVersion;
import org.rowship.operations.comparison.RowDifference;
import org.rowship.operations.comparison.SchemaComparison;
import org.rowship.operations.comparison.SnapshotSet;
import org.rowship.operations.comparison.TableComparison;
import org.rowship.operations.comparison.Transport;
import org.rowship.operations.status.StatusRequest;
import org.rowship.operations.status.StatusService;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;

/** Compares the copies of all offices, through the agent of one of them. */
public final class Verifier {
  private static final int MAX_NAMED_ROW_COUNT = 100;
  private static final Duration MIN_SCAN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration DEFAULT_SCAN_TIMEOUT = Duration.ofMinutes(9);

  private final SnapshotSet snapshots;
  private final @Nullable Repairer repairer;
  private final List<VerifyReport.Difference> namedDifferences = new ArrayList<>();
  private long differingRowCount;

  /**
   * The options of a repair.
   *
   * @param source the office whose rows are right, or null to follow the majority for each row
   */
  public record RepairOptions(@Nullable String source, boolean isDryRun) {}

  private Verifier(SnapshotSet snapshots, @Nullable Repairer repairer) {
    this.snapshots = snapshots;
    this.repairer = repairer;
  }

  /**
   * Compares each replicated table.
   *
   * @param timeout how long to wait for offices to apply what was saved before the call, and for a
   *     locked table
   */
  public static VerifyReport verifyCopies(OfficeDirectory office, Duration timeout)
      throws IOException, InterruptedException {
    return compareCopies(office, timeout, null);
  }

  /** Compares and repairs the copies. After a repair, a second comparison decides the result. */
  public static VerifyReport repairCopies(
      OfficeDirectory office, Duration timeout, RepairOptions options)
      throws IOException, InterruptedException {
    VerifyReport before = compareCopies(office, timeout, options);
    if (options.isDryRun() || before.repairedCopyCount() == 0) {
      return before;
    }
    VerifyReport after = verifyCopies(office, timeout);
    return new VerifyReport(
        after.identical(),
        before.elapsedSeconds() + after.elapsedSeconds(),
        after.offices(),
        after.tables(),
        before.differences(),
        before.repairedCopyCount(),
        false,
        after.problems(),
        after.schemaDifferences());
  }

  private static VerifyReport compareCopies(
      OfficeDirectory office, Duration timeout, @Nullable RepairOptions options)
      throws IOException, InterruptedException {
    return compareCopies(
        office, Transport.createForCommand(new AdminClient(office)), timeout, options);
  }

  static VerifyReport compareCopies(
      OfficeDirectory office,
      Transport transport,
      Duration timeout,
      @Nullable RepairOptions options)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    SnapshotSet snapshots = createSnapshotSet(office, transport, timeout, other -> true);
    // After an interrupt, the snapshots would otherwise delay migrations until their leases expire.
    Thread shutdownHook = new Thread(snapshots::closeSnapshots);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try (snapshots) {
      snapshots.openCurrentSnapshots(timeout);
      // The backlog that it has waited for can hold new offices.
      while (snapshots.addOffices(readOffices(new AdminClient(office)))) {
        snapshots.closeSnapshots();
        snapshots.openCurrentSnapshots(timeout);
      }
      List<String> schemaDifferences = SchemaComparison.findDifferences(snapshots);
      List<TableVersion> versions = selectTables(snapshots);
      Repairer repairer =
          options == null
              ? null
              : new Repairer(snapshots, findSource(snapshots, options), options.isDryRun());
      Verifier verifier = new Verifier(snapshots, repairer);
      List<VerifyReport.TableResult> tables = new ArrayList<>();
      for (TableVersion table : versions) {
        if (repairer != null && verifier.findMovedRows(repairer, table)) {
          // An edit in transit hides a moved row's old key, and leaves its evidence only on
          // arrival.
          snapshots.closeSnapshots();
          snapshots.openCurrentSnapshots(timeout);
          if (!selectTables(snapshots).equals(versions) && !snapshots.getOffices().isEmpty()) {
            throw new IOException("the replicated tables have changed; run the repair again");
          }
        }
        tables.add(
            table.scoped()
                ? verifier.compareScopedTable(table)
                : verifier.compareTable(table, repairer));
      }
      tables.sort(Comparator.comparing(VerifyReport.TableResult::table));

      List<SnapshotSet.Problem> problems = new ArrayList<>(snapshots.getProblems());
      if (problems.isEmpty() && snapshots.getOffices().size() == 1) {
        new AdminClient(office)
            .call(StatusService.GET, StatusRequest.ONCE)
            .listNonMemberProblems()
            .forEach(
                problem ->
                    problems.add(new SnapshotSet.Problem(problem.office(), problem.message())));
      }
      return new VerifyReport(
          verifier.differingRowCount == 0
              && VerifyReport.countUndecidedRows(tables) == 0
              && problems.isEmpty()
              && schemaDifferences.isEmpty(),
          (System.nanoTime() - startNanos) / 1e9,
          snapshots.getOffices().stream().map(Office::name).toList(),
          tables,
          verifier.namedDifferences,
          repairer == null ? 0 : repairer.getRepairedCopyCount(),
          options != null && options.isDryRun(),
          problems,
          schemaDifferences);
    } finally {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  /**
   * Returns the differences between the schemas of {@code office} and those of {@code otherIds}
   * that respond.
   */
  public static List<String> compareSchemas(
      OfficeDirectory office, Set<Integer> otherIds, Duration timeout)
      throws IOException, InterruptedException {
    try (SnapshotSet snapshots =
        createSnapshotSet(
            office,
            Transport.createForCommand(new AdminClient(office)),
            timeout,
            other -> other.id() == office.getOfficeId() || otherIds.contains(other.id()))) {
      snapshots.openSnapshots(timeout);
      return SchemaComparison.findDifferences(snapshots);
    }
  }

  /** A {@code timeout} below the default also limits each scan. */
  private static SnapshotSet createSnapshotSet(
      OfficeDirectory office, Transport transport, Duration timeout, Predicate<Office> isCompared)
      throws IOException {
    return new SnapshotSet(
        transport,
        readOffices(new AdminClient(office)).stream().filter(isCompared).toList(),
        ComparisonProtocol.Mode.FOREGROUND,
        Comparators.max(
            timeout,
            timeout.compareTo(DEFAULT_TIMEOUT) < 0 ? MIN_SCAN_TIMEOUT : DEFAULT_SCAN_TIMEOUT));
  }

  private static List<Office> readOffices(AdminClient client) throws IOException {
    return client.call(ComparisonProtocol.GET_NETWORK, new Json.Empty()).offices();
  }

  private static @Nullable Office findSource(SnapshotSet snapshots, RepairOptions options) {
    if (options.source() == null) {
      return null;
    }
    return snapshots.getOffices().stream()
        .filter(office -> office.name().equals(options.source()))
        .findFirst()
        .map(Verifier::checkFullSource)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--source is '"
                        + options.source()
                        + "', which is not an office that can be compared now"));
  }

  private static Office checkFullSource(Office source) {
    if (source.isPartial()) {
      throw new IllegalArgumentException(
          "--source is '"
              + source.name()
              + "', which has a subscription and so lacks rows; name an office without one");
    }
    return source;
  }

  /** Returns the tables of most offices, and removes the offices that have others. */
  private static List<TableVersion> selectTables(SnapshotSet snapshots) {
    // Rowship's own tables depend on the office's release.
    Function<Office, List<?>> getSchema =
        office ->
            List.of(
                snapshots.getSnapshot(office).findMigrationId(),
                snapshots.getSnapshot(office).tables().stream()
                    .filter(table -> !table.belongsToRowship())
                    .toList());
    List<?> expected =
        SchemaComparison.findMostFrequent(snapshots.getOffices().stream().map(getSchema).toList())
            .orElse(List.of());
    for (Office office : snapshots.getOffices()) {
      if (!getSchema.apply(office).equals(expected)) {
        snapshots.removeOffice(
            office,
            "its replicated tables or their columns differ from those of the other offices");
      }
    }
    return SchemaComparison.findCommonTables(snapshots);
  }

  /**
   * See {@link Repairer#findMovedRows}. A scoped table's partial offices are checked with their
   * references.
   */
  private boolean findMovedRows(Repairer repairer, TableVersion table)
      throws IOException, InterruptedException {
    snapshots.selectOffices(office -> !table.scoped() || !office.isPartial());
    boolean needsNewSnapshots = repairer.findMovedRows(table.id());
    snapshots.selectOffices(office -> true);
    return needsNewSnapshots;
  }

  /** Compares the full offices with each other, and then each partial office with one of them. */
  private VerifyReport.TableResult compareScopedTable(TableVersion table)
      throws IOException, InterruptedException {
    List<Office> partialOffices =
        snapshots.getOffices().stream().filter(Office::isPartial).toList();
    snapshots.selectOffices(office -> !office.isPartial());
    VerifyReport.TableResult result = compareTable(table, repairer);
    // The snapshot of a full office that was just repaired still has its wrong rows.
    boolean mayRepair =
        repairer != null && (repairer.getSource() != null || result.differingRowCount() == 0);
    for (Office partial : partialOffices) {
      snapshots.selectOffices(office -> !office.isPartial());
      Office reference = findReference(partial);
      if (reference != null) {
        snapshots.selectOffices(Set.of(partial, reference)::contains);
        if (repairer != null && mayRepair) {
          var unused = repairer.findMovedRows(table.id());
        }
        result = result.addDifferences(compareTable(table, mayRepair ? repairer : null));
      }
    }
    snapshots.selectOffices(office -> true);
    return result;
  }

  /** Returns the source of the repair, or else the parent or any other of the selected offices. */
  private @Nullable Office findReference(Office partial) {
    Office source = repairer == null ? null : repairer.getSource();
    List<Office> candidates = snapshots.getOffices();
    int preferredId = source == null ? partial.parentId() : source.id();
    return candidates.stream()
        .filter(office -> office.id() == preferredId)
        .findFirst()
        .orElse(Iterables.getFirst(candidates, null));
  }

  private VerifyReport.TableResult compareTable(TableVersion table, @Nullable Repairer repairer)
      throws IOException, InterruptedException {
    long previousCount = differingRowCount;
    TableComparison comparison = new TableComparison(snapshots, null);
    boolean isComplete =
        comparison.compareRows(
            table.id(),
            differences -> {
              nameDifferences(
                  table,
                  differences,
                  repairer == null ? Map.of() : repairer.repairRows(differences));
              differingRowCount += differences.size();
              return repairer != null || differingRowCount - previousCount < MAX_NAMED_ROW_COUNT;
            });
    return new VerifyReport.TableResult(
        table.name(),
        comparison.getRowCount(),
        comparison.getInTransitRowCount(),
        differingRowCount - previousCount,
        comparison.getUndecidedRowCount(),
        isComplete);
  }

  private void nameDifferences(
      TableVersion table, List<RowDifference> differences, Map<String, String> repairs)
      throws IOException, InterruptedException {
    List<String> keys =
        differences.stream()
            .limit(MAX_NAMED_ROW_COUNT - namedDifferences.size())
            .map(RowDifference::key)
            .toList();
    if (keys.isEmpty()) {
      return;
    }
    Office office = differences.get(0).variants().get(0).offices().get(0);
    List<String> texts = snapshots.formatKeys(office, keys);
    for (int index = 0; index < texts.size(); index++) {
      namedDifferences.add(
          new VerifyReport.Difference(
              table.name(),
              Json.MAPPER.readTree(texts.get(index)),
              differences.get(index).describeCopies(),
              repairs.get(keys.get(index))));
    }
  }
}
