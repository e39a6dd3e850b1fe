-- Has a value once this office has learned of its retirement. Every snapshot sees a sequence's value.
CREATE SEQUENCE rowship.retirement;
