-- Replaces the cascade triggers of release 0.2.0.
SELECT rowship.list_cascade_replacements()
