-- Refuses a value that a restored sequence may have given twice. See StaleKeyGuard.
IF OLD.${column} IS NULL OR NEW.${column} OPERATOR(pg_catalog.<>) OLD.${column} THEN
  IF rowship.${filter}(NEW.${column}) THEN
    IF rowship.${check}(NEW.${column}, ${relation}, ${column_literal}) THEN
      -- The lookup raises the version of a key that has a tombstone.
      IF NEW._version OPERATOR(pg_catalog.=) 1 AND OLD._version IS NULL THEN
        NEW := rowship.look_up_base_${table_id}(NEW);
      END IF;
      IF (OLD._version IS NOT NULL OR NEW._version OPERATOR(pg_catalog.=) 1)
          AND NOT EXISTS (SELECT FROM ${table} t WHERE t.${column} OPERATOR(pg_catalog.=) NEW.${column}) THEN
        PERFORM rowship.raise_stale_key_error(${relation}, ${column_literal});
      END IF;
    END IF;
  END IF;
END IF;
