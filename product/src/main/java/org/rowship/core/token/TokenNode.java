package org.rowship.core.token;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.TokenMessage.Watermark;
import org.rowship.core.token.TokenMessage.WatermarkRequest;
import org.rowship.core.version.ChangeId;

/**
 * All token decisions of one incarnation of an office. The caller delivers messages, then reads an
 * {@link Observation} of {@link #getKeys()} and the requested keys, and performs the step's
 * actions. Losing this object loses only time.
 */
public final class TokenNode {
  private final long origin;
  private final int officeId;
  private final TokenManager manager;
  private final TokenHolder holder;

  /** The first watermark drawn for each office's incarnation. A later one would cover less. */
  private final Map<Integer, Watermark> issuedWatermarks = new HashMap<>();

  private final Set<Long> watermarkRequesters = new LinkedHashSet<>();
  private final List<Watermark> receivedWatermarks = new ArrayList<>();

  public TokenNode(long origin, int managerId) {
    this.origin = origin;
    officeId = ChangeId.getOfficeId(origin);
    manager = new TokenManager(officeId);
    holder = new TokenHolder(officeId, managerId);
  }

  public void receiveMessages(int senderId, List<TokenMessage> messages, long nowMillis) {
    for (TokenMessage message : messages) {
      if (message instanceof WatermarkRequest request) {
        watermarkRequesters.add(request.origin());
      } else if (message instanceof Watermark watermark) {
        if (watermark.localOrigin() == origin) {
          receivedWatermarks.add(watermark);
        }
      } else {
        manager.receiveMessage(senderId, message, nowMillis);
        holder.receiveMessage(message, nowMillis);
      }
    }
  }

  /** Returns the watermarks that arrived since the last call, for the database's guard. */
  public List<Watermark> takeWatermarks() {
    List<Watermark> watermarks = List.copyOf(receivedWatermarks);
    receivedWatermarks.clear();
    return watermarks;
  }

  /** Returns a new set of the keys that are queued, recalled, requested or reserved. */
  public Set<RowKey> getKeys() {
    Set<RowKey> keys = new LinkedHashSet<>(manager.getKeys());
    keys.addAll(holder.getKeys());
    return keys;
  }

  /** Returns the keys that the manager has asked this office to pass on. */
  public List<RowKey> getRecalledKeys() {
    Set<RowKey> keys = new LinkedHashSet<>(holder.getRecalledKeys());
    // The manager's recalls for its own office arise within a step.
    keys.addAll(manager.getKeys());
    return List.copyOf(keys);
  }

  /** Returns the key image up to which the request of a {@link Hold} has its tokens. */
  public byte[] getCursor(long requestId) {
    return holder.getCursor(requestId);
  }

  /** Returns the waiting offices of each key, in order. Only the head office has any. */
  public List<WaitQueue> getQueues() {
    return manager.getQueues();
  }

  /** Returns whether the next step reads {@link Observation#changeCounter()}. */
  public boolean needsChangeCounter() {
    return !watermarkRequesters.isEmpty();
  }

  /** The result's messages can include some for this office. */
  public Actions runStep(Observation observation) {
    Actions actions = new Actions();
    manager.runStep(observation, actions);
    // The holder must know whose turn it is before it sees a token that the manager has seen.
    List<TokenMessage> local = actions.getMessages().remove(officeId);
    if (local != null) {
      receiveMessages(officeId, local, observation.nowMillis());
    }
    holder.runStep(observation, actions);
    if (observation.isSuspended()) {
      actions
          .getMessages()
          .forEach(
              (receiverId, messages) -> {
                if (receiverId != officeId) {
                  messages.add(0, new WatermarkRequest(origin));
                }
              });
    }
    actions.getMessages().values().removeIf(List::isEmpty);
    sendWatermarks(observation.changeCounter(), actions);
    return actions;
  }

  private void sendWatermarks(long changeCounter, Actions actions) {
    for (long requester : watermarkRequesters) {
      int requesterId = ChangeId.getOfficeId(requester);
      Watermark watermark = issuedWatermarks.get(requesterId);
      if (watermark == null || watermark.localOrigin() != requester) {
        watermark = new Watermark(requester, origin, changeCounter);
        issuedWatermarks.put(requesterId, watermark);
      }
      actions.sendMessage(requesterId, watermark);
    }
    watermarkRequesters.clear();
  }
}
