-- Format 1 may have lost changes, so "rowship wait" waits for a comparison with each neighbor.
INSERT INTO rowship.comparison_request (peer_id, is_urgent) SELECT DISTINCT peer_id, true FROM rowship.peer_origin;
DROP TABLE rowship.suspect_peer, rowship.discarded_witness, rowship.peer_origin;

-- A backup of format 1 is upgraded later than the office that it came from.
UPDATE rowship.copy_priority SET priority = -priority;
