-- The tables that still have the triggers of an earlier format. The table exists if release 0.2.0 left its upgrade unfinished.
CREATE TABLE IF NOT EXISTS rowship.pending_upgrade (table_id int PRIMARY KEY);
INSERT INTO rowship.pending_upgrade SELECT table_id FROM rowship.replicated_table ON CONFLICT DO NOTHING;
