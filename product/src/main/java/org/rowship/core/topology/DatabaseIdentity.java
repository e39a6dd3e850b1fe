package org.rowship.core.topology;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells one physical database of an office from its copies. A restart changes no component.
 *
 * @param lineage differs after {@code initdb} and after the restore of a dump
 * @param timeline the server's WAL timeline; {@link #UNKNOWN_TIMELINE} if it is unreadable
 * @param filesCreatedAt differs in a file copy, but not in a block copy; null if it is unreadable
 */
public record DatabaseIdentity(String lineage, long timeline, @Nullable Long filesCreatedAt) {
  public static final long UNKNOWN_TIMELINE = 0;

  /** Returns false only if {@code earlier} has the same files, or a block copy of them. */
  public boolean mayBeCopyOf(DatabaseIdentity earlier) {
    return filesCreatedAt == null || !equals(earlier);
  }

  /** Returns whether this has the files of {@code earlier} or their block copy, on any timeline. */
  boolean hasFilesOf(DatabaseIdentity earlier) {
    return lineage.equals(earlier.lineage)
        && Objects.equals(filesCreatedAt, earlier.filesCreatedAt);
  }

  /** Returns whether this is {@code earlier}, or a physical copy of it that was not promoted. */
  public boolean hasTimelineOf(DatabaseIdentity earlier) {
    return lineage.equals(earlier.lineage) && timeline == earlier.timeline;
  }

  /** Returns whether this is a promoted standby or backup of {@code earlier}. */
  public boolean isPromotedFrom(DatabaseIdentity earlier) {
    return lineage.equals(earlier.lineage)
        && earlier.timeline != UNKNOWN_TIMELINE
        && timeline > earlier.timeline;
  }
}
