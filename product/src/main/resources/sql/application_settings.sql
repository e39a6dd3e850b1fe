-- The query of ApplicationSettings.
WITH table_function AS MATERIALIZED (SELECT proconfig FROM rowship.list_table_functions(rowship.list_user_tables(), false))
SELECT rowship.get_application_path() AS search_path,
  EXISTS (SELECT FROM table_function WHERE coalesce(proconfig::text, '') !~ 'search_path=') AS needs_search_path,
  EXISTS (TABLE table_function) OR EXISTS (SELECT FROM rowship.list_check_constraints(rowship.list_user_tables())) AS needs_formats,
  (SELECT value FROM rowship.list_default_settings('timezone') ORDER BY rank LIMIT 1) AS time_zone,
  -- Rowship's own text forms are ISO, which reads alike under each field order.
  'ISO, ' || coalesce((
    SELECT field_order FROM rowship.list_default_settings('datestyle'), LATERAL (SELECT CASE WHEN value ~* 'ymd' THEN 'YMD'
      WHEN value ~* 'mdy|\mus\M|noneuro' THEN 'MDY' WHEN value ~* 'dmy|euro|german' THEN 'DMY' END) o (field_order)
    WHERE field_order IS NOT NULL ORDER BY rank LIMIT 1), 'MDY') AS date_style
