-- Without it: a merge can fill a disk that the agent cannot see, such as a separate WAL disk or that of another host

-- Returns one line for each directory of the server: its name and its line from df. The result is null if the server may run
-- no program. COPY FROM PROGRAM would need a table, so the output passes through a file that base backups omit.
CREATE OR REPLACE FUNCTION rowship.read_free_space() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $rowship$
BEGIN
  COPY (SELECT WHERE false) TO PROGRAM 'output=pg_stat_tmp/rowship_df;
    for directory in base pg_wal pg_tblspc/*; do
      echo "$directory $(LC_ALL=C df -Pk "$directory/" 2>/dev/null | tail -n 1)"
    done > $output.$$ && mv $output.$$ $output || { rm -f $output.$$; exit 1; }';
  RETURN pg_read_file('pg_stat_tmp/rowship_df');
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END $rowship$;
REVOKE ALL ON FUNCTION rowship.read_free_space() FROM PUBLIC;
GRANT EXECUTE ON FUNCTION rowship.read_free_space() TO ${agent};
