-- Anti-entropy compares the copies of the neighbors that a recovered office has not cleared yet.
INSERT INTO rowship.comparison_request (peer_id, is_urgent) SELECT peer_id, true FROM rowship.suspect_peer;
DROP TABLE rowship.suspect_peer, rowship.discarded_witness, rowship.peer_origin;

-- A backup of format 1 is upgraded later than the office that it came from.
UPDATE rowship.copy_priority SET priority = -priority;
