-- One connection's share of a backlog. Each kind of change is spread evenly over the transactions.
DO $$
DECLARE
  total bigint := ceil((${update_count} + 2.0 * ${delete_count}) / ${transaction_rows});
  t bigint := total * ${share_index} / ${share_count};
BEGIN
  WHILE t < total * (${share_index} + 1) / ${share_count} LOOP
    ${extra_changes}
    UPDATE shipment SET status = '${status}', updated_at = clock_timestamp(), revision = revision + 1 ${assignments}
    WHERE id = ANY (ARRAY(SELECT get_shipment_key(${updated_number}) FROM generate_series(
      ${first_update} + t * ${update_count} / total, ${first_update} + (t + 1) * ${update_count} / total - 1) i));
    IF ${delete_count} > 0 THEN
      PERFORM insert_shipments(
        ${first_insert} + t * ${delete_count} / total, ${first_insert} + (t + 1) * ${delete_count} / total - 1);
      DELETE FROM shipment WHERE id = ANY (ARRAY(SELECT get_shipment_key(${deleted_number})
        FROM generate_series(t * ${delete_count} / total, (t + 1) * ${delete_count} / total - 1) i));
    END IF;
    IF ${has_hot_row} THEN
      UPDATE rate SET revision = revision + 1 WHERE id = 1;
    END IF;
    IF ${updates_customer} THEN
      UPDATE customer SET revision = revision + 1 WHERE id = (SELECT 1 + abs(hashint8(t) % max(id)) FROM customer);
    END IF;
    COMMIT;
    t := t + 1;
  END LOOP;
END $$
