package org.rowship.core.topology;

/** What a connection may become. */
public sealed interface Admission {
  /** A link between an active office and its parent or one of its fallbacks. */
  record Member() implements Admission {}

  /** A link on which the retired office {@code child} only hands over its edits. */
  record LateEdits(Office child) implements Admission {}

  /**
   * A child's connection that ends after its {@link Revocations}, unless those confirm the tree.
   */
  record Unconfirmed(CloseReason reason) implements Admission {}

  /** Nothing: the connection ends. */
  record Refused(CloseReason reason) implements Admission {}

  /**
   * Decides by the tree alone.
   *
   * @param acceptsLateEdits whether {@code childId} may connect to a full office if it is retired
   */
  static Admission decideByTree(
      Topology tree, int childId, int parentId, boolean acceptsLateEdits) {
    Office child = tree.findOffice(childId);
    Office parent = tree.findOffice(parentId);
    if (child == null || parent == null) {
      return new Refused(
          CloseReason.ofText(
              "office "
                  + (child == null ? childId : parentId)
                  + " is not a member of the network"));
    } else if (child.retired() && !parent.retired() && !parent.isPartial() && acceptsLateEdits) {
      return new LateEdits(child);
    } else if (child.retired() || parent.retired()) {
      return new Refused(CloseReason.ofRetirement(child.retired() ? child : parent));
    } else if (!tree.getCandidateIds(childId).contains(parentId)) {
      return new Refused(
          CloseReason.ofWrongParent(child, parent, tree.findOffice(child.parentId())));
    }
    return new Member();
  }
}
