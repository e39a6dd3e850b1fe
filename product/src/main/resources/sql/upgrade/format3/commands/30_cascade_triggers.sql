-- Replaces the cascade triggers of release 0.2.0. "rowship doctor" reports those whose owner the agent's role lacks.
SELECT format('DO %L', format('BEGIN EXECUTE %L; EXCEPTION WHEN insufficient_privilege THEN END', fix)) FROM rowship.find_outdated_cascades()
