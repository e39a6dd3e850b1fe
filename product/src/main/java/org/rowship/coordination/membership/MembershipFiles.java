package org.rowship.coordination.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.MembershipState.Saved;
import org.rowship.core.topology.OfficeKey;
import org.rowship.core.topology.OfficeRow;
import org.rowship.core.topology.SavedRows;
import org.rowship.core.topology.TreeConfirmation.State;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.StateFile;

/** Stores the {@link Saved} membership in an office's directory. One thread uses an instance. */
public final class MembershipFiles {
  private final StateFile<OfficeRow[]> treeFile;
  private final StateFile<OfficeKey[]> keysFile;
  private final StateFile<FallbackRow> fallbacksFile;
  private final StateFile<State> confirmationFile;
  private final Path confirmationPath;

  public MembershipFiles(Path directory) {
    treeFile = new StateFile<>(directory.resolve(OfficeDirectory.TREE_FILE), OfficeRow[].class);
    keysFile = new StateFile<>(directory.resolve(OfficeDirectory.KEYS_FILE), OfficeKey[].class);
    fallbacksFile =
        new StateFile<>(directory.resolve(OfficeDirectory.FALLBACKS_FILE), FallbackRow.class);
    confirmationPath = directory.resolve("tree-confirmation.json");
    confirmationFile = new StateFile<>(confirmationPath, State.class);
  }

  public Saved read() {
    return new Saved(readRows(), readKeys(), readConfirmation());
  }

  /** The rows come first, because a confirmation relies on them. */
  public void write(Saved saved) {
    treeFile.write(saved.rows().toArray(OfficeRow[]::new));
    keysFile.write(saved.keys().toArray(OfficeKey[]::new));
    if (saved.confirmation() == State.CONFIRMED && Files.exists(confirmationPath)) {
      confirmationFile.write(State.CONFIRMED);
    }
  }

  /** Returns this office's own row of {@code rowship.office_fallback}. */
  public Optional<FallbackRow> readFallbackRow() {
    return fallbacksFile.read();
  }

  public void writeFallbackRow(FallbackRow row) {
    fallbacksFile.write(row);
  }

  public State readConfirmation() {
    return confirmationFile.read().orElse(State.CONFIRMED);
  }

  /** Records that the database is restored. A current {@code tree.json} has what it has lost. */
  public void recordRestore(boolean isDirectoryRestored) {
    if (treeFile.read().isEmpty()) {
      confirmationFile.write(State.MISSING);
    } else if (isDirectoryRestored && readConfirmation() == State.CONFIRMED) {
      confirmationFile.write(State.OUTDATED);
    }
  }

  /** A running agent notices it. */
  public void confirmTree() throws IOException {
    Files.deleteIfExists(confirmationPath);
  }

  /** Saves {@code rows} of another office, except where a saved row is stricter. */
  public void importRows(List<OfficeRow> rows) {
    SavedRows saved = new SavedRows(readRows());
    saved.importRows(rows);
    treeFile.write(saved.getRows().toArray(OfficeRow[]::new));
  }

  /** Returns the generation of a new key, which exceeds the known one also if a clock was wrong. */
  public long getNextGeneration(int officeId, Instant now) {
    return readKeys().stream()
        .filter(key -> key.officeId() == officeId)
        .map(key -> key.generation() + 1)
        .reduce(now.toEpochMilli(), Math::max);
  }

  private List<OfficeRow> readRows() {
    return treeFile.read().map(Arrays::asList).orElse(List.of());
  }

  private List<OfficeKey> readKeys() {
    return keysFile.read().map(Arrays::asList).orElse(List.of());
  }
}
