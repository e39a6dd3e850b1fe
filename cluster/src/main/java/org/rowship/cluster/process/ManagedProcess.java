package org.rowship.cluster.process;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.PrivateFiles;

/**
 * A background process and its children. A file identifies it by ID, start time and boot, so any
 * later command can signal it, and none signals another process that has got the same ID.
 */
public final class ManagedProcess {
  private static final Duration SIGNAL_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(15);

  private final String description;
  private final Path pidFile;
  private final Path logFile;

  /** Whether the process exists, and whether it has got SIGSTOP. */
  public enum State {
    RUNNING,
    PAUSED,
    STOPPED
  }

  public ManagedProcess(String description, Path pidFile, Path logFile) {
    this.description = description;
    this.pidFile = pidFile;
    this.logFile = logFile;
  }

  public Path getLogFile() {
    return logFile;
  }

  public State getState() throws IOException {
    ProcessStat process = findProcess();
    return process == null ? State.STOPPED : process.stopped() ? State.PAUSED : State.RUNNING;
  }

  public long getPid() throws IOException {
    return getProcess().pid();
  }

  /**
   * Starts {@code command} in a session of its own, so that it outlives this process. It inherits
   * no environment variable that starts with PG or one of {@code removedPrefixes}.
   */
  public void start(List<String> command, String... removedPrefixes) throws IOException {
    List<String> sessionCommand = new ArrayList<>(List.of("setsid"));
    sessionCommand.addAll(command);
    ProcessBuilder builder =
        new ProcessBuilder(sessionCommand)
            .directory(new File("/"))
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .redirectErrorStream(true);
    for (String prefix : Lists.asList("PG", removedPrefixes)) {
      builder.environment().keySet().removeIf(name -> name.startsWith(prefix));
    }
    ExitCleanup.runUnlessExiting(
        () -> {
          ProcessStat process = ProcessStat.find(builder.start().pid());
          if (process != null) {
            PrivateFiles.writeText(
                pidFile, process.pid() + " " + process.startTicks() + " " + readBootId());
          }
        });
  }

  /** Waits for {@code isReady}, and fails at once with the end of the log if the process ends. */
  public void waitUntilReady(Polling.Condition isReady) throws IOException {
    Polling.waitUntil(
        description + " to be ready (see " + logFile + ")",
        START_TIMEOUT,
        () -> {
          checkAlive();
          return isReady.test();
        });
  }

  public void checkAlive() throws IOException {
    if (findProcess() == null) {
      throw new IOException(
          description + " has ended: " + Commands.getLastLines(readLogTail(4096)));
    }
  }

  public String readLogTail(int byteCount) throws IOException {
    if (!Files.exists(logFile)) {
      return "";
    }
    try (RandomAccessFile file = new RandomAccessFile(logFile.toFile(), "r")) {
      long length = file.length();
      byte[] bytes = new byte[(int) Math.min(byteCount, length)];
      file.seek(length - bytes.length);
      file.readFully(bytes);
      return new String(bytes, StandardCharsets.UTF_8);
    }
  }

  /** Sends SIGSTOP to the process and its children. */
  public void pause() throws IOException {
    pauseFamily(getProcess());
  }

  public void resume() throws IOException {
    sendSignal("CONT", listFamily(getProcess()));
  }

  /** Sends SIGKILL to the process and its children, if it exists, and waits until they end. */
  public void kill() throws IOException {
    ProcessStat process = findProcess();
    if (process != null) {
      List<ProcessStat> family = pauseFamily(process);
      sendSignal("KILL", family);
      Polling.waitUntil(
          description + " to end",
          SIGNAL_TIMEOUT,
          () -> family.stream().allMatch(ProcessStat::hasEnded));
    }
  }

  /** Sends {@code signal}, and kills the process if it has not ended after {@code timeout}. */
  public void stop(String signal, Duration timeout) throws IOException {
    ProcessStat process = findProcess();
    if (process != null) {
      sendSignal(signal, List.of(process));
      sendSignal("CONT", listFamily(process));
      if (!Polling.pollUntil(timeout, process::hasEnded)) {
        kill();
      }
    }
  }

  /** Returns a value of a {@code /proc} file whose lines are like "MemTotal: 123 kB". */
  public static long readProcBytes(Path file, String key) throws IOException {
    for (String line : Files.readAllLines(file, StandardCharsets.ISO_8859_1)) {
      if (line.startsWith(key)) {
        return Long.parseLong(line.replaceAll("\\D", "")) * 1024;
      }
    }
    throw new IOException(file + " has no line " + key);
  }

  /** The parent stops first, so that it can neither fork nor react to its children. */
  private List<ProcessStat> pauseFamily(ProcessStat parent) throws IOException {
    pauseProcesses(List.of(parent));
    List<ProcessStat> family = listFamily(parent);
    pauseProcesses(family);
    return family;
  }

  private void pauseProcesses(List<ProcessStat> processes) throws IOException {
    sendSignal("STOP", processes);
    Polling.waitUntil(
        description + " to pause",
        SIGNAL_TIMEOUT,
        () ->
            processes.stream()
                .map(ProcessStat::findCurrent)
                .allMatch(current -> current == null || current.stopped()));
  }

  /** Each PostgreSQL backend has its own process group, so they are found by their parent. */
  private static List<ProcessStat> listFamily(ProcessStat parent) {
    List<ProcessStat> family = new ArrayList<>(List.of(parent));
    ProcessHandle.of(parent.pid()).stream()
        .flatMap(ProcessHandle::descendants)
        .map(child -> ProcessStat.find(child.pid()))
        .filter(Objects::nonNull)
        .forEach(family::add);
    return family;
  }

  /** A process may end at any time, so the caller checks the effect, not the exit code. */
  private static void sendSignal(String signal, List<ProcessStat> processes) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill -s \"$@\"; true", "sh", signal));
    processes.forEach(process -> command.add(Long.toString(process.pid())));
    Commands.runCommand("kill", new ProcessBuilder(command), "");
  }

  private ProcessStat getProcess() throws IOException {
    ProcessStat process = findProcess();
    if (process == null) {
      throw new IllegalStateException(description + " is not running");
    }
    return process;
  }

  private @Nullable ProcessStat findProcess() throws IOException {
    if (!Files.exists(pidFile)) {
      return null;
    }
    List<String> fields = Splitter.on(' ').splitToList(Files.readString(pidFile));
    return fields.get(2).equals(readBootId())
        ? new ProcessStat(Long.parseLong(fields.get(0)), false, Long.parseLong(fields.get(1)))
            .findCurrent()
        : null;
  }

  private static String readBootId() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
  }
}
