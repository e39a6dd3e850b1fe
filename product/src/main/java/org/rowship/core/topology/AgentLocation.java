package org.rowship.core.topology;

/**
 * Where an agent has started, and on which database. The database stores the last location, so a
 * copy of it names the original's.
 *
 * @param origin the origin of the database's running incarnation
 * @param databaseAddress the URL's hosts, ports and database, and the server's own port
 */
public record AgentLocation(
    Host host,
    Directory directory,
    long origin,
    String databaseAddress,
    DatabaseIdentity database) {
  /**
   * The agent's host.
   *
   * @param machineIdHash of {@code /etc/machine-id}
   * @param isContainer whether {@code name} is a container's, which can change at each start
   */
  public record Host(String name, String machineIdHash, boolean isContainer) {}

  /**
   * The office's directory.
   *
   * @param inodes those of the TLS directory and its key; some file systems do not keep them
   * @param keyChangedAt the key's last status change, which {@code chown} also sets
   */
  public record Directory(String path, String inodes, long keyChangedAt) {
    boolean isCopyOf(Directory earlier) {
      return !inodes.equals(earlier.inodes) && keyChangedAt != earlier.keyChangedAt;
    }
  }

  /**
   * Returns whether this can be a second copy of the office, beside the one that ran at {@code
   * recorded}. A restore in place, a promotion, a new container and an agent that has moved without
   * its database are no such copies.
   */
  public boolean mayBeSecondCopyOf(AgentLocation recorded) {
    if (origin == recorded.origin) {
      return false;
    } else if (!host.isContainer
        && !recorded.host.isContainer
        && !host.name.equals(recorded.host.name)) {
      // The block copy of a whole machine differs in nothing else.
      return true;
    }
    boolean hasOtherAddress = !databaseAddress.equals(recorded.databaseAddress);
    if (hasOtherAddress
        && !host.name.equals(recorded.host.name)
        && database.hasFilesOf(recorded.database)) {
      // Block copies of a container's volumes keep their paths, inodes and file times, also if they
      // are promoted.
      return true;
    }
    boolean isOtherAgent =
        !directory.path.equals(recorded.directory.path)
            || (directory.isCopyOf(recorded.directory)
                && (hasOtherAddress || !host.equals(recorded.host)));
    return isOtherAgent && (hasOtherAddress || database.mayBeCopyOf(recorded.database));
  }

  /** Returns whether the database can have gone back in time since {@code recorded}. */
  public boolean hasRestoredDatabase(AgentLocation recorded) {
    return origin != recorded.origin && database.mayBeCopyOf(recorded.database);
  }

  public boolean hasCopiedDirectory(AgentLocation recorded) {
    return directory.isCopyOf(recorded.directory);
  }
}
