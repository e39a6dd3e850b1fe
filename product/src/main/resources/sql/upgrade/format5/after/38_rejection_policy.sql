-- The delay was raised to keep format 4 from removing rows. It now only delays the relaxation of a direct constraint.
UPDATE rowship.rejection_policy SET set_aside_delay = DEFAULT;
