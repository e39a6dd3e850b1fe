package org.rowship.cluster.process;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A live process as {@code /proc/PID/stat} shows it. Unlike {@link ProcessHandle}, this tells a
 * stopped process from a running one, and counts a process that nobody has reaped as dead.
 *
 * @param startTicks with the ID, identifies the process within one boot
 */
record ProcessStat(long pid, boolean stopped, long startTicks) {
  static @Nullable ProcessStat find(long pid) {
    String text;
    try {
      text = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return null;
    }
    List<String> fields = Splitter.on(' ').splitToList(text.substring(text.lastIndexOf(')') + 2));
    String state = fields.get(0);
    // The main thread is a zombie before the other threads have released the sockets.
    if ("ZX".contains(state) && Integer.parseInt(fields.get(17)) <= 1) {
      return null;
    }
    return new ProcessStat(pid, state.equals("T"), Long.parseLong(fields.get(19)));
  }

  /** Returns the present state of the same process, or null if it has ended. */
  @Nullable ProcessStat findCurrent() {
    ProcessStat current = find(pid);
    return current != null && current.startTicks == startTicks ? current : null;
  }

  boolean hasEnded() {
    return findCurrent() == null;
  }
}
