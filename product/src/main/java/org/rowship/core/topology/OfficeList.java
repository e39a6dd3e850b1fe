package org.rowship.core.topology;

import com.google.common.collect.ForwardingList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable list of offices with indexes, so that no lookup in a {@link Topology} scans it. */
final class OfficeList extends ForwardingList<Office> {
  private final List<Office> offices;
  private final List<Office> activeOffices;
  private final Map<Integer, Office> officesById = new HashMap<>();
  private final ImmutableListMultimap<Integer, Office> officesByParentId;

  private OfficeList(List<Office> offices) {
    this.offices = List.copyOf(offices);
    activeOffices = offices.stream().filter(office -> !office.retired()).toList();
    offices.forEach(office -> officesById.putIfAbsent(office.id(), office));
    officesByParentId = Multimaps.index(this.offices, Office::parentId);
  }

  static OfficeList copyOf(List<Office> offices) {
    return offices instanceof OfficeList list ? list : new OfficeList(offices);
  }

  @Override
  protected List<Office> delegate() {
    return offices;
  }

  @Nullable Office findOffice(int officeId) {
    return officesById.get(officeId);
  }

  List<Office> getActiveOffices() {
    return activeOffices;
  }

  /** Includes the retired ones. */
  List<Office> getChildren(int parentId) {
    return officesByParentId.get(parentId);
  }
}
