package org.rowship.cluster.proxy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One direction of the connections that one office has dialed to one other. */
final class LinkDirection {
  private final Set<Pipe> pipes = new HashSet<>();
  private final Line sharedLine;
  private final Line ownLine;
  private Line line;
  private boolean isCut;

  /** {@code sharedLine} carries all that the office dials, unless a pair has its own speed. */
  LinkDirection(Line sharedLine) {
    this.sharedLine = sharedLine;
    ownLine = sharedLine.createSibling();
    line = sharedLine;
  }

  void setConditions(boolean newIsCut, LinkConditions pairConditions) {
    isCut = newIsCut;
    ownLine.setSpeed(pairConditions);
    line = pairConditions.limitsSpeed() ? ownLine : sharedLine;
    List.copyOf(pipes).forEach(Pipe::rescheduleDelivery);
  }

  void addPipe(Pipe pipe) {
    pipes.add(pipe);
  }

  void removePipe(Pipe pipe) {
    pipes.remove(pipe);
  }

  boolean isCut() {
    return isCut;
  }

  Line getLine() {
    return line;
  }
}
