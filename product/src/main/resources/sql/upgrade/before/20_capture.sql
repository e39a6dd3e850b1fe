-- The keys whose tombstones the old triggers change while CaptureUpgrade copies them.
CREATE TABLE rowship.changed_tombstone (table_id int NOT NULL, key bytea NOT NULL);
CREATE INDEX ON rowship.changed_tombstone (table_id);

CREATE FUNCTION rowship.record_changed_tombstone() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP <> 'INSERT' AND OLD.placeholder_counter IS NULL OR TG_OP <> 'DELETE' AND NEW.placeholder_counter IS NULL THEN
    INSERT INTO rowship.changed_tombstone VALUES (coalesce(NEW.table_id, OLD.table_id), coalesce(NEW.key, OLD.key));
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER record_change AFTER INSERT OR UPDATE OR DELETE ON rowship.tombstone
  FOR EACH ROW EXECUTE FUNCTION rowship.record_changed_tombstone();
