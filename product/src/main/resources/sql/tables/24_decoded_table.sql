-- The tables whose keys are locked by placeholders, because a logical slot would decode a filler row. See DecodedTables.
CREATE TABLE rowship.decoded_table (table_id int PRIMARY KEY);
