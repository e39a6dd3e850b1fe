package org.rowship.platform.text;

import java.util.Locale;

/** Formats quantities for people. */
public final class Units {
  private static final String[] BYTE_UNITS = {"B", "kB", "MB", "GB", "TB"};

  private Units() {}

  public static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  public static String formatBytes(long bytes) {
    double value = (double) bytes;
    int index = 0;
    while (value >= 1000 && index < BYTE_UNITS.length - 1) {
      value /= 1000;
      index++;
    }
    return String.format(Locale.ROOT, index == 0 ? "%.0f %s" : "%.1f %s", value, BYTE_UNITS[index]);
  }

  public static String formatSeconds(double seconds) {
    long whole = (long) seconds;
    if (whole < 10) {
      return String.format(Locale.ROOT, "%.1f s", seconds);
    } else if (whole < 120) {
      return whole + " s";
    } else if (whole < 7200) {
      return whole / 60 + " min";
    }
    return whole < 172_800 ? whole / 3600 + " h" : whole / 86_400 + " d";
  }
}
