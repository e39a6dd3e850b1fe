-- The last incarnation that has set aside a row of its own tokens while they were suspended. The replacement has that
-- origin and a holder that may be stale, so the changes of this incarnation prove no token until the suspension ends.
CREATE SEQUENCE rowship.unproven_origin;
