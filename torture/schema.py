"""The tables, the seed and the network file of a run."""

COUNTER_ROW_COUNT = 1000
SEEDED_ITEM_LIMIT = 20000
SEEDED_TAG_COUNT = 4000
SEED_EDIT_ID = 0
SITE_COUNT = 6
CELL_TABLES = ("plain_cell", "partitioned_cell")

SCHEMA = """\
-- One row for each client connection. Every transaction advances it.
CREATE TABLE stream (id bigint PRIMARY KEY, sequence int NOT NULL);
-- Insert-only rows, numbered from 1 within their stream.
CREATE TABLE entry (
  stream_id bigint, entry_index int, transaction_id bigint NOT NULL, payload text NOT NULL,
  PRIMARY KEY (stream_id, entry_index));
-- Each edit names the edit that it replaced. Negative keys are cold rows, and the others are contended.
CREATE TABLE item (id bigint PRIMARY KEY, edit_id bigint NOT NULL, base_id bigint);
-- Like item, with a scope if the network has partial depots. The ID determines both sites.
CREATE TABLE shipment (
  id bigint, from_site int, to_site int, edit_id bigint NOT NULL, base_id bigint, payload text,
  PRIMARY KEY (id, from_site, to_site));
-- Rows with one writer each, whose codes collide.
CREATE TABLE label (id bigint PRIMARY KEY, edit_id bigint NOT NULL, code bigint NOT NULL UNIQUE);
-- Token-protected rows.
CREATE TABLE counter (id bigint PRIMARY KEY, edit_id bigint NOT NULL, base_id bigint, value bigint NOT NULL);
-- Rows that only their stream writes, by bulk statements. A few have a TOAST value.
CREATE TABLE cell_owner (id bigint PRIMARY KEY);
CREATE TABLE plain_cell (
  stream_id bigint, cell_index int, value bigint NOT NULL, padded_value text, PRIMARY KEY (stream_id, cell_index));
ALTER TABLE plain_cell ALTER padded_value SET STORAGE EXTERNAL;
CREATE INDEX ON plain_cell (stream_id, value, cell_index);
CREATE TABLE partitioned_cell (LIKE plain_cell INCLUDING ALL, FOREIGN KEY (stream_id) REFERENCES cell_owner)
  PARTITION BY RANGE (cell_index);
CREATE TABLE negative_cell PARTITION OF partitioned_cell FOR VALUES FROM (MINVALUE) TO (0);
CREATE TABLE positive_cell PARTITION OF partitioned_cell FOR VALUES FROM (0) TO (MAXVALUE);
CREATE VIEW cell AS SELECT stream_id, cell_index, value, padded_value FROM plain_cell
  UNION ALL SELECT stream_id, cell_index, value, padded_value FROM partitioned_cell;
CREATE FUNCTION pad_value() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN NEW.padded_value = lpad(NEW.value::text, 5000); RETURN NEW; END $$;
CREATE TRIGGER pad_value BEFORE INSERT OR UPDATE ON plain_cell
  FOR EACH ROW WHEN (NEW.cell_index % 200 = 0) EXECUTE FUNCTION pad_value();
CREATE TRIGGER pad_value BEFORE INSERT OR UPDATE ON partitioned_cell
  FOR EACH ROW WHEN (NEW.cell_index % 200 = 0) EXECUTE FUNCTION pad_value();
-- Rows with a merge function: a set that only grows, and the total of a table of movements.
CREATE TABLE parcel (id bigint PRIMARY KEY, edit_ids bigint[] NOT NULL, total bigint NOT NULL);
CREATE TABLE movement (id bigint PRIMARY KEY, parcel_id bigint NOT NULL);
CREATE INDEX ON movement (parcel_id);
CREATE FUNCTION rowship_merge(winner parcel, loser parcel)
RETURNS TABLE (edit_ids bigint[], total bigint) STABLE LANGUAGE sql AS $$
  SELECT ARRAY(SELECT DISTINCT unnest(winner.edit_ids || loser.edit_ids) ORDER BY 1), count(*)
  FROM public.movement WHERE parcel_id = winner.id $$;
-- Negative keys are seeded and only deleted. The others are only inserted, with equal values.
CREATE TABLE tag (id bigint PRIMARY KEY, name text NOT NULL DEFAULT 'tag');
-- At an audited office, the local table audit records each write of event. Its trigger prevents table exchanges.
CREATE TABLE event (id bigint PRIMARY KEY);
CREATE TABLE audit (
  position bigserial, event_id bigint NOT NULL, xact_id bigint NOT NULL DEFAULT txid_current());
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN INSERT INTO public.audit (event_id) VALUES (coalesce(NEW.id, OLD.id)); RETURN NULL; END $$;
DO $$ BEGIN
  IF {audit_condition} THEN
    CREATE TRIGGER record_event AFTER INSERT OR UPDATE OR DELETE ON event
      FOR EACH ROW EXECUTE FUNCTION record_event();
    ALTER TABLE event ENABLE ALWAYS TRIGGER record_event;
  END IF;
END $$;
"""

REPLICATED_TABLES = (
    "stream", "entry", "item", "label", "counter", "event", "cell_owner", *CELL_TABLES, "parcel", "movement", "tag", "shipment",
)


def format_schema(audit_interval: int, office_index: int | None = None) -> str:
    """Every audit_interval-th office is audited, from the first hub on. Without office_index, next_key() supplies it."""
    index_sql = "(rowship.next_key() >> 51) - 1" if office_index is None else office_index
    return SCHEMA.format(audit_condition=f"({index_sql} - 1) % {audit_interval} = 0")


def format_seed(cold_item_count: int) -> str:
    return f"""\
INSERT INTO item (id, edit_id) SELECT generate_series({-cold_item_count}, -1), {SEED_EDIT_ID};
INSERT INTO tag (id) SELECT generate_series({-SEEDED_TAG_COUNT}, -1);
INSERT INTO item (id, edit_id) SELECT generate_series(0, {SEEDED_ITEM_LIMIT - 1}, 2), {SEED_EDIT_ID};
INSERT INTO counter (id, edit_id, value) SELECT generate_series(0, {COUNTER_ROW_COUNT - 1}), {SEED_EDIT_ID}, 0;
"""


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


def build_subscriptions(partial_depot_count: int) -> dict[str, set[int]]:
    """Returns the sites of each partial depot. Consecutive depots share one site."""
    return {f"depot-{index + 1}": {index % SITE_COUNT, (index + 1) % SITE_COUNT} for index in range(partial_depot_count)}


def get_sites(shipment_key: int) -> tuple[int, int]:
    return shipment_key % SITE_COUNT, shipment_key // SITE_COUNT % SITE_COUNT


def holds_shipment(subscription: set[int] | None, key: int) -> bool:
    return subscription is None or not subscription.isdisjoint(get_sites(key))


def format_network(office_count: int, host_pattern: str | None = None, partial_depot_count: int = 0, omits_subsets: bool = False) -> str:
    """host_pattern, such as office-{}.example.com, gives each office's host from its zero-based index.

    omits_subsets leaves out the partial depots and the scoped table, which are then added later.
    """
    subscriptions = build_subscriptions(partial_depot_count)
    if not subscriptions.keys() <= build_parents(office_count).keys():
        raise ValueError(f"a network of {office_count} offices has fewer than {partial_depot_count} depots")
    table_options = {"counter": "token: true", "shipment": "scope: [from_site, to_site]" if subscriptions else ""}
    lines = ["offices:"]
    for index, (office, parent) in enumerate(build_parents(office_count).items()):
        if omits_subsets and office in subscriptions:
            continue
        fields = [f"id: {index + 1}"]
        if parent:
            fields.append(f"parent: {parent}")
        if office in subscriptions:
            fields.append(f"subscription: {sorted(subscriptions[office])}")
        if host_pattern:
            fields.append(f'address: "{host_pattern.format(index)}:7480"')
        lines.append(f"  {office}: {{{', '.join(fields)}}}")
    lines.append("tables:")
    tables = [table for table in REPLICATED_TABLES if not (omits_subsets and subscriptions and table == "shipment")]
    lines += [f"  {table}: {{{table_options.get(table, '')}}}" for table in tables]
    return "\n".join(lines) + "\n"
