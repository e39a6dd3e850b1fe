package org.rowship.core.topology;

import java.util.Comparator;
import java.util.List;

/** The offices whose applications may write a table. An empty list admits every office. */
public record TableWriters(List<Writer> offices) {
  public static final TableWriters ALL = new TableWriters(List.of());

  /** An office of the list. Its name is only for messages. */
  public record Writer(int id, String name) {}

  public TableWriters {
    offices = offices.stream().distinct().sorted(Comparator.comparingInt(Writer::id)).toList();
  }

  /** Throws {@link IllegalArgumentException} unless {@code names} are active offices. */
  public static TableWriters resolveNames(List<String> names, Topology topology) {
    if (names.isEmpty()) {
      throw new IllegalArgumentException("the list of writers is empty; name at least one office");
    }
    return new TableWriters(names.stream().map(name -> resolveName(name, topology)).toList());
  }

  private static Writer resolveName(String name, Topology topology) {
    Office office = topology.findOffice(name);
    if (office == null) {
      throw new IllegalArgumentException(
          "the writer '%s' is no office; the offices are %s"
              .formatted(name, topology.getActiveOffices().stream().map(Office::name).toList()));
    } else if (office.retired()) {
      throw new IllegalArgumentException("the writer '" + name + "' is retired");
    }
    return new Writer(office.id(), name);
  }

  public boolean admitsAll() {
    return offices.isEmpty();
  }

  public boolean admitsOffice(int officeId) {
    for (Writer writer : offices) {
      if (writer.id() == officeId) {
        return true;
      }
    }
    return admitsAll();
  }

  public List<String> listNames() {
    return offices.stream().map(Writer::name).toList();
  }

  /** Returns the names of the writers that are active members of {@code topology}. */
  public List<String> listActiveNames(Topology topology) {
    return topology.getActiveOffices().stream()
        .filter(office -> !admitsAll() && admitsOffice(office.id()))
        .map(Office::name)
        .toList();
  }

  @Override
  public String toString() {
    return admitsAll() ? "all" : String.join(", ", listNames());
  }
}
