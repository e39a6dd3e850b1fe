package org.rowship.core.token;

import java.util.Set;

/**
 * The peers of one session of an agent.
 *
 * @param openIds those with a link that can still add changes to the log
 * @param handshakeIds those whose hello has arrived. A peer sends it only after it has logged all
 *     that earlier links to this office delivered.
 */
public record LinkPeers(Set<Integer> openIds, Set<Integer> handshakeIds) {}
