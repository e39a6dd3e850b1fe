SELECT rowship.queue_orphan_scans(relation, table_id) FROM rowship.replicated_table;
