-- This is the last known release of each office until it is reached.
INSERT INTO rowship.office_release SELECT id, 0, 1, '0.1.0', '{}' FROM rowship.office;
