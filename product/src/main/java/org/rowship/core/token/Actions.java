package org.rowship.core.token;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What one step of a {@link TokenNode} asks its caller to do. */
public final class Actions {
  private final Map<Integer, List<TokenMessage>> messages = new LinkedHashMap<>();
  private final List<Transfer> transfers = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>();
  private boolean needsPolling;

  /** Returns the messages for each office ID. */
  public Map<Integer, List<TokenMessage>> getMessages() {
    return messages;
  }

  /** A transfer that cannot be written is asked for again by the next step. */
  public List<Transfer> getTransfers() {
    return transfers;
  }

  public List<Answer> getAnswers() {
    return answers;
  }

  /**
   * Returns whether the next step is due soon: a recall waits for an application's commit, which
   * only polling shows, or a hold needs its next keys.
   */
  public boolean needsPolling() {
    return needsPolling;
  }

  void setNeedsPolling() {
    needsPolling = true;
  }

  void sendMessage(int officeId, TokenMessage message) {
    getMessagesTo(officeId).add(message);
  }

  List<TokenMessage> getMessagesTo(int officeId) {
    return messages.computeIfAbsent(officeId, id -> new ArrayList<>());
  }
}
