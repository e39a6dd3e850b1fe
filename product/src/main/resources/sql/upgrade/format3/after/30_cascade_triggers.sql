-- Replaces the cascade triggers of release 0.2.0. "rowship doctor" reports those whose owner the agent's role lacks.
DO $$
DECLARE
  script text;
BEGIN
  FOREACH script IN ARRAY ARRAY(SELECT fix FROM rowship.find_outdated_cascades()) LOOP
    BEGIN
      EXECUTE script;
    EXCEPTION WHEN insufficient_privilege THEN
    END;
  END LOOP;
END $$;
