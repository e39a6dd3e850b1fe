package org.rowship.simulation.admission;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.MembershipState;
import org.rowship.core.topology.OfficeKey;
import org.rowship.core.version.VersionVector;

/** One host of an office. After a rebuild, an office has several. */
final class Server {
  /** The office's directory, and the checker's record of what it has seen. */
  static final class Directory {
    OfficeKey key;
    MembershipState.Saved saved = MembershipState.Saved.EMPTY;
    final Set<Integer> seenRetirements = new HashSet<>();
    final Set<Integer> seenRefusals = new HashSet<>();
    final Map<Integer, Long> seenGenerations = new HashMap<>();

    Directory(OfficeKey key) {
      this.key = key;
    }

    Directory createCopy() {
      Directory copy = new Directory(key);
      copy.saved = saved;
      copy.seenRetirements.addAll(seenRetirements);
      copy.seenRefusals.addAll(seenRefusals);
      copy.seenGenerations.putAll(seenGenerations);
      return copy;
    }
  }

  final int officeId;
  Directory directory;
  TreeDatabase database;

  /** Null while the agent is stopped. */
  @Nullable MembershipState agent;

  int startStep;
  int searchCount;
  boolean isCutOff;
  boolean isHalted;
  boolean hasLostDisk;

  /** What each neighbor is known to have. It is part of the database. */
  final Map<Integer, VersionVector> marks = new HashMap<>();

  /** The neighbors that have been able to inform this server ever since it lost its disk. */
  final Map<Server, Set<Integer>> retirementsByWitness = new HashMap<>();

  @Nullable Server parent;
  boolean hasLateEditLink;

  Server(OfficeKey key, TreeDatabase database) {
    officeId = key.officeId();
    directory = new Directory(key);
    this.database = database;
  }

  OfficeKey getKey() {
    return directory.key;
  }

  boolean isReachable() {
    return agent != null && !isCutOff;
  }

  @Override
  public String toString() {
    return "office " + officeId + " with " + getKey().hash();
  }
}
