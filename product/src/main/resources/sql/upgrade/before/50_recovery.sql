-- Anti-entropy compares the copies of the neighbors that a recovered office has not cleared yet.
INSERT INTO rowship.comparison_request (peer_id, is_urgent) SELECT peer_id, true FROM rowship.suspect_peer;
DROP TABLE rowship.suspect_peer, rowship.discarded_witness;
