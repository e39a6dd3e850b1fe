-- A shipment is loaded, with a scan, 20 transactions before the update that the caller makes. That update gets a scan too.
DECLARE
  truck_id int := ${office_id} * 10 + floor(random() ^ 3 * 10);
  first_loaded bigint := CASE WHEN t = total * ${share_index} / ${share_count} THEN t ELSE t + 20 END;
  loaded_end bigint := least(t + 21, total * (${share_index} + 1) / ${share_count});
BEGIN
  WITH loaded AS (
    UPDATE shipment SET status = 'out for delivery', expected_on = current_date + 1, updated_at = clock_timestamp(),
      handling = CASE WHEN random() < 0.2 THEN handling || jsonb_build_object('attempts', 1, 'contact', draw_name()) ELSE handling END
    WHERE id = ANY (ARRAY(SELECT ${updated_number} FROM generate_series(
      ${first_update} + first_loaded * ${update_count} / total, ${first_update} + loaded_end * ${update_count} / total - 1) i))
    RETURNING id)
  INSERT INTO scan (shipment_id, vehicle_id, event)
  SELECT id, truck_id, 'loaded' FROM loaded
  UNION ALL SELECT ${updated_number}, truck_id, '${status}' FROM generate_series(
    ${first_update} + t * ${update_count} / total, ${first_update} + (t + 1) * ${update_count} / total - 1) i;
  UPDATE vehicle SET load_kg = random() * 3500, latitude = latitude + (random() - 0.5) / 1000,
    longitude = longitude + (random() - 0.5) / 1000, seen_at = clock_timestamp() WHERE id = truck_id;
  UPDATE depot_summary SET transaction_count = transaction_count + 1, revenue = revenue + random() * 300, updated_at = clock_timestamp()
  WHERE office_id = ${office_id};
END;
