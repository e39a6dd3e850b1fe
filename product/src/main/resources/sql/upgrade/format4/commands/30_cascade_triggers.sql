-- Converts the cascade triggers of earlier releases.
SELECT rowship.list_cascade_replacements()
