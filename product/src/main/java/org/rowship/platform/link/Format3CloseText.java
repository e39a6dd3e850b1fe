package org.rowship.platform.link;

import com.google.common.primitives.Longs;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.Office;

/** Derives a {@link CloseReason} from the text that a peer of release 0.3.0 has sent. */
final class Format3CloseText {
  private static final Pattern NOT_A_CHILD =
      Pattern.compile(
          "\\S+ is not a child of \\S+; its parent is (\\S+) \\(office (\\d{1,4})\\) at (\\S+)");
  private static final Pattern RETIRED = Pattern.compile("(\\S+) is retired");
  private static final Pattern CLONE =
      Pattern.compile("another agent of this office is connected, with priority (\\S+)");

  private Format3CloseText() {}

  static CloseReason parseText(String text) {
    Matcher referral = NOT_A_CHILD.matcher(text);
    if (referral.matches()) {
      Office parent =
          new Office(
              Integer.parseInt(referral.group(2)),
              referral.group(1),
              Office.NONE,
              referral.group(3),
              false);
      return new CloseReason(CloseReason.Kind.NOT_A_CHILD, text, parent, 0);
    }
    Matcher retirement = RETIRED.matcher(text);
    if (retirement.matches()) {
      return CloseReason.ofRetirement(
          new Office(Office.NONE, retirement.group(1), Office.NONE, null, true));
    }
    Matcher clone = CLONE.matcher(text);
    Long priority = clone.matches() ? Longs.tryParse(clone.group(1)) : null;
    return priority == null ? CloseReason.ofText(text) : CloseReason.ofClone(priority);
  }
}
