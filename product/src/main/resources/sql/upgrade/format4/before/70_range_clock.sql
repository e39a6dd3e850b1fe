-- The clock of the ranges has a new unit, and the sequences must be advanced by it.
ALTER SEQUENCE rowship.range_clock RESTART;
ALTER SEQUENCE rowship.range_origin RESTART;
