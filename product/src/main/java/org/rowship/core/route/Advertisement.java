package org.rowship.core.route;

import java.util.List;
import java.util.Map;

/**
 * What one end of a connection tells the other, whenever it changes.
 *
 * @param path the sender and its usable uplinks, up to the root. It is empty if the sender cannot
 *     serve as an uplink, or has dialed the connection
 * @param detours the fallbacks in use on the sender's side of an open link, by their offices' IDs
 */
public record Advertisement(List<Integer> path, Map<Integer, Integer> detours) {
  public static final Advertisement EMPTY = new Advertisement(List.of(), Map.of());

  public Advertisement {
    path = List.copyOf(path);
    detours = Map.copyOf(detours);
  }
}
