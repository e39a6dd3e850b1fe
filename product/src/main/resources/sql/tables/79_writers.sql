-- The offices that may write a table, as the JSON of TableWriters. Null if every office may.
ALTER TABLE rowship.replicated_table ADD writers jsonb;
ALTER TABLE rowship.initial_table ADD writers jsonb;

-- The list under which the changes of that schema version were saved.
ALTER TABLE rowship.earlier_shape ADD writers jsonb;
