package org.rowship.platform.config;

import java.nio.file.Path;
import java.util.Locale;
import org.rowship.core.topology.Topology;

/**
 * The heap size and garbage collector of an agent. A JVM cannot change them while it runs, so the
 * profile is stored in the office's directory, where {@code bin/rowship} reads it at each start.
 */
public enum JvmProfile {
  /** An office with a subscription, which has one link and a share of the changes. */
  PARTIAL,
  STANDARD,
  /** An office whose links need more memory, and allocate faster than one thread can collect. */
  HUB;

  private static final int MIN_HUB_LINK_COUNT = 8;

  /** From this size, an office with a few hubs as children relays for many offices. */
  private static final int MIN_LARGE_NETWORK_SIZE = 32;

  /** Counts the offices that can fail over to {@code officeId} among its links. */
  public static JvmProfile selectProfile(Topology topology, int officeId) {
    if (topology.isPartial(officeId)) {
      return PARTIAL;
    }
    boolean isParentInLargeNetwork =
        topology.getActiveOffices().size() >= MIN_LARGE_NETWORK_SIZE
            && topology.listChildren(officeId).stream().anyMatch(child -> !child.retired());
    return isParentInLargeNetwork
            || topology.getCandidateNeighborIds(officeId).size() >= MIN_HUB_LINK_COUNT
        ? HUB
        : STANDARD;
  }

  public static StateFile<JvmProfile> openFile(Path officeDirectory) {
    return new StateFile<>(officeDirectory.resolve("jvm-profile.json"), JvmProfile.class);
  }

  /** Returns whether this JVM was started with another profile. */
  public boolean differsFromRunningProfile() {
    return !name().equals(System.getProperty("rowship.jvmProfile", name()));
  }

  /** Returns the name of the resource with the profile's JVM options. */
  public String getOptionsFileName() {
    return "agent-jvm-" + name().toLowerCase(Locale.ROOT) + ".options";
  }
}
