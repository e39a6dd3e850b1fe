package org.rowship.platform.link;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;

/** The end of a refusal's text, which names the parent of the refused office. */
final class ParentReferral {
  private static final Pattern PATTERN =
      Pattern.compile("; its parent is (\\S+) \\(office (\\d{1,4})\\) at (\\S+)$");

  private ParentReferral() {}

  static String formatReferral(@Nullable Office parent) {
    return parent == null || parent.address() == null
        ? ""
        : "; its parent is "
            + parent.name()
            + " (office "
            + parent.id()
            + ") at "
            + parent.address();
  }

  /** The result has no parent, because the text does not state one. */
  static @Nullable Office parseReferral(String reason) {
    Matcher match = PATTERN.matcher(reason);
    return match.find()
        ? new Office(
            Integer.parseInt(match.group(2)), match.group(1), Office.NONE, match.group(3), false)
        : null;
  }
}
