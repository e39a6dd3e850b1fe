package org.rowship.link;

/** Takes over authenticated links. A peer's previous link is closed before its next one opens. */
@FunctionalInterface
public interface LinkAcceptor {
  LinkListener onOpen(Link link);
}
