-- For how long a row that a constraint rejects may block changes before this office sets it aside.
CREATE TABLE rowship.rejection_policy (
  is_single boolean PRIMARY KEY DEFAULT true CHECK (is_single),
  set_aside_delay interval NOT NULL DEFAULT '45 seconds' CHECK (set_aside_delay BETWEEN '0' AND '100 years')
);
INSERT INTO rowship.rejection_policy DEFAULT VALUES;
