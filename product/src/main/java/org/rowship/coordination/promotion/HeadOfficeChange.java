package org.rowship.coordination.promotion;

/** Ends an agent's session, so that its services start again with the new head office. */
public final class HeadOfficeChange extends Exception {
  private static final long serialVersionUID = 1;

  HeadOfficeChange(String headName) {
    super(headName + " has become the head office");
  }
}
