package org.rowship.core.topology;

import java.util.Comparator;
import java.util.List;

/**
 * The release that an office runs.
 *
 * @param generation rises with each correction, since an office can return to an older release
 * @param missingFeatures what the office lacks until a superuser has completed its upgrade
 */
public record OfficeRelease(
    int officeId,
    long generation,
    int formatVersion,
    String release,
    List<String> missingFeatures) {
  /** The order is total, so all offices keep the same entry. */
  private static final Comparator<OfficeRelease> ORDER =
      Comparator.comparingLong(OfficeRelease::generation)
          .thenComparingInt(OfficeRelease::formatVersion)
          .thenComparing(OfficeRelease::release)
          .thenComparing(entry -> entry.missingFeatures().toString());

  public boolean supersedes(OfficeRelease other) {
    return ORDER.compare(this, other) > 0;
  }

  public OfficeRelease incrementGeneration() {
    return new OfficeRelease(officeId, generation + 1, formatVersion, release, missingFeatures);
  }
}
