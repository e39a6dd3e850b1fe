package org.rowship.platform.link;

/** Takes over authenticated links. A peer's previous link is closed before its next one opens. */
@FunctionalInterface
public interface LinkAcceptor {
  LinkListener onOpen(Link link);

  /** Takes over the link from a retired office, which must not get any rows. */
  default LinkListener onOpenRetired(Link link) {
    throw new IllegalStateException("office " + link.getPeerId() + " is retired");
  }
}
