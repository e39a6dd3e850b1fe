"""The tables, the seed and the network file of a run."""

COUNTER_ROW_COUNT = 1000
SEEDED_ITEM_LIMIT = 20000
SEED_EDIT_ID = 0

SCHEMA = """\
-- One row for each client connection. Every transaction advances it.
CREATE TABLE stream (id bigint PRIMARY KEY, sequence int NOT NULL);
-- Insert-only rows, numbered from 1 within their stream.
CREATE TABLE entry (
  stream_id bigint, entry_index int, transaction_id bigint NOT NULL, payload text NOT NULL,
  PRIMARY KEY (stream_id, entry_index));
-- Contended rows. Each edit names the edit that it replaced.
CREATE TABLE item (id bigint PRIMARY KEY, edit_id bigint NOT NULL, base_id bigint);
-- Rows with one writer each, whose codes collide.
CREATE TABLE label (id bigint PRIMARY KEY, edit_id bigint NOT NULL, code bigint NOT NULL UNIQUE);
-- Token-protected rows.
CREATE TABLE counter (id bigint PRIMARY KEY, edit_id bigint NOT NULL, base_id bigint, value bigint NOT NULL);
-- The local table audit records each write of event, at its origin and at every replica.
CREATE TABLE event (id bigint PRIMARY KEY);
CREATE TABLE audit (
  position bigserial, event_id bigint NOT NULL, xact_id bigint NOT NULL DEFAULT txid_current());
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN INSERT INTO public.audit (event_id) VALUES (coalesce(NEW.id, OLD.id)); RETURN NULL; END $$;
CREATE TRIGGER record_event AFTER INSERT OR UPDATE OR DELETE ON event
  FOR EACH ROW EXECUTE FUNCTION record_event();
ALTER TABLE event ENABLE ALWAYS TRIGGER record_event;
"""

SEED = f"""\
INSERT INTO item (id, edit_id) SELECT generate_series(0, {SEEDED_ITEM_LIMIT - 1}, 2), {SEED_EDIT_ID};
INSERT INTO counter (id, edit_id, value) SELECT generate_series(0, {COUNTER_ROW_COUNT - 1}), {SEED_EDIT_ID}, 0;
"""

REPLICATED_TABLES = ("stream", "entry", "item", "label", "counter", "event")


def get_seeded_item_keys() -> range:
    return range(0, SEEDED_ITEM_LIMIT, 2)


def build_parents(office_count: int) -> dict[str, str | None]:
    """Returns each office's parent, in a tree of three levels. 40 offices have 6 hubs."""
    if office_count < 5:
        raise ValueError(f"the office count is {office_count}, expected at least 5")
    hub_count = max(2, round(office_count**0.5) - (office_count < 16))
    parents: dict[str, str | None] = {"head": None}
    parents.update({f"hub-{index + 1}": "head" for index in range(hub_count)})
    for index in range(office_count - 1 - hub_count):
        parents[f"depot-{index + 1}"] = f"hub-{index % hub_count + 1}"
    return parents


def format_network(office_count: int, host_pattern: str | None = None) -> str:
    """host_pattern, such as office-{}.example.com, gives each office's host from its zero-based index."""
    lines = ["offices:"]
    for index, (office, parent) in enumerate(build_parents(office_count).items()):
        fields = [f"id: {index + 1}"]
        if parent:
            fields.append(f"parent: {parent}")
        if host_pattern:
            fields.append(f'address: "{host_pattern.format(index)}:7480"')
        lines.append(f"  {office}: {{{', '.join(fields)}}}")
    lines.append("tables:")
    lines += [f"  {table}: {{{'token: true' if table == 'counter' else ''}}}" for table in REPLICATED_TABLES]
    return "\n".join(lines) + "\n"
