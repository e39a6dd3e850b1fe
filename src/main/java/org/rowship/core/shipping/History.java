package org.rowship.core.shipping;

import java.util.ArrayList;
import java.util.List;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.knowledge.ChangeId;

/**
 * What an office remembers of a neighbor's past, by which that neighbor can tell that it was rolled
 * back or cloned.
 *
 * @param witnesses one counter from each of the newest segments in the neighbor's lane
 * @param supersededOrigins the origins with which the neighbor connected before its newest one
 */
public record History(List<Witness> witnesses, List<Long> supersededOrigins) {
  public static final History EMPTY = new History(List.of(), List.of());

  /** A change ID with the edit time of its change, or with {@link #CLOSED_GAP}. */
  public record Witness(ChangeId id, long editedAtMicros) {
    /** The edit time of a counter that belongs to no committed change. */
    public static final long CLOSED_GAP = Long.MIN_VALUE;
  }

  void encode(Encoder output) {
    output.writeUnsigned(witnesses.size());
    for (Witness witness : witnesses) {
      output
          .writeUnsigned(witness.id().origin())
          .writeUnsigned(witness.id().counter())
          .writeSigned(witness.editedAtMicros());
    }
    output.writeUnsigned(supersededOrigins.size());
    supersededOrigins.forEach(output::writeUnsigned);
  }

  static History decode(Decoder input) {
    List<Witness> witnesses = new ArrayList<>();
    for (int count = input.readCount("a witness count"); count > 0; count--) {
      witnesses.add(
          new Witness(
              new ChangeId(input.readUnsigned(), input.readUnsigned()), input.readSigned()));
    }
    List<Long> origins = new ArrayList<>();
    for (int count = input.readCount("an origin count"); count > 0; count--) {
      origins.add(input.readUnsigned());
    }
    return new History(witnesses, origins);
  }
}
