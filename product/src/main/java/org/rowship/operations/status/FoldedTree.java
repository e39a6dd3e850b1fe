package org.rowship.operations.status;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.status.NetworkStatus.Problem;
import org.rowship.operations.status.OfficeStatus.Bottleneck;
import org.rowship.operations.status.OfficeStatus.LinkState;

/** Orders sibling subtrees by urgency, and folds those whose offices all have the same state. */
final class FoldedTree {
  private static final int MAX_UNFOLDED_LEAF_COUNT = 2;
  private static final int MAX_UNFOLDED_SUBTREE_COUNT = 8;

  private final ListMultimap<String, OfficeStatus> childrenByParent;
  private final ListMultimap<String, Problem> problemsByOffice;

  /** What the offices of one row have in common. */
  private record State(
      List<String> problemPatterns,
      boolean isCurrent,
      @Nullable LinkState link,
      Bottleneck bottleneck,
      @Nullable String usedFallback,
      List<String> disconnectedFallbacks,
      @Nullable String release) {
    int getUrgency() {
      if (!problemPatterns.isEmpty()) {
        return 2;
      }
      return isCurrent && bottleneck == Bottleneck.NONE && usedFallback == null ? 0 : 1;
    }
  }

  /** {@code offices} starts with the root. {@code states} has no duplicates. */
  private record Subtree(List<OfficeStatus> offices, List<State> states) {
    int getUrgency() {
      return states.stream().mapToInt(State::getUrgency).max().orElseThrow();
    }

    boolean isLeaf() {
      return offices.size() == 1;
    }
  }

  private FoldedTree(NetworkStatus status) {
    Set<String> names =
        status.offices().stream().map(OfficeStatus::name).collect(Collectors.toSet());
    // The head office and an office whose parent is retired are roots.
    childrenByParent =
        Multimaps.index(
            status.offices(),
            office ->
                office.parent() != null && names.contains(office.parent()) ? office.parent() : "");
    problemsByOffice = Multimaps.index(status.problems(), Problem::office);
  }

  /** Returns the offices of each row. Each office is in one row, after the row of its parent. */
  static List<List<OfficeStatus>> listRows(NetworkStatus status) {
    List<List<OfficeStatus>> rows = new ArrayList<>();
    new FoldedTree(status).addChildRows("", rows);
    return rows;
  }

  private void addChildRows(String parentName, List<List<OfficeStatus>> rows) {
    List<Subtree> subtrees =
        childrenByParent.get(parentName).stream()
            .map(this::createSubtree)
            .sorted(Comparator.comparingInt(Subtree::getUrgency).reversed())
            .toList();
    for (List<Subtree> similar :
        Multimaps.asMap(
                Multimaps.index(subtrees, subtree -> List.of(subtree.isLeaf(), subtree.states())))
            .values()) {
      Subtree first = similar.get(0);
      int maxCount = first.isLeaf() ? MAX_UNFOLDED_LEAF_COUNT : MAX_UNFOLDED_SUBTREE_COUNT;
      if (first.states().size() == 1 && similar.size() > maxCount) {
        rows.add(similar.stream().flatMap(subtree -> subtree.offices().stream()).toList());
      } else {
        for (Subtree subtree : similar) {
          OfficeStatus root = subtree.offices().get(0);
          rows.add(List.of(root));
          addChildRows(root.name(), rows);
        }
      }
    }
  }

  private Subtree createSubtree(OfficeStatus root) {
    List<OfficeStatus> offices = new ArrayList<>(List.of(root));
    for (int index = 0; index < offices.size(); index++) {
      offices.addAll(childrenByParent.get(offices.get(index).name()));
    }
    return new Subtree(offices, offices.stream().map(this::getState).distinct().toList());
  }

  private State getState(OfficeStatus office) {
    return new State(
        problemsByOffice.get(office.name()).stream().map(ProblemGroup::getPattern).toList(),
        office.current(),
        office.link() == null ? null : office.link().state(),
        office.bottleneck(),
        office.usesFallback() ? office.uplink() : null,
        office.fallbacks().stream()
            .filter(fallback -> fallback.state().isDisconnected())
            .map(OfficeStatus.Fallback::name)
            .toList(),
        office.release());
  }
}
