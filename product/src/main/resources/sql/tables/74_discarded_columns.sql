-- The encoded DiscardedColumns, if the migration that replaced this schema version dropped a column or removed the table.
ALTER TABLE rowship.earlier_shape ADD discarded_columns bytea;
