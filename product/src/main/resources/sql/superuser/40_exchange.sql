-- Without it: a large snapshot is merged in place, which is slower and blocks writers

-- Exchanges the files of a table with those of its shadow. The table keeps its OID, so views, foreign keys,
-- grants and triggers are untouched. A superuser owns these functions, and they read only system catalogs.

CREATE OR REPLACE FUNCTION rowship.get_shadow_name(live oid) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('rowship_shadow.%I', CASE relnamespace WHEN 'rowship'::regnamespace THEN relname ELSE 'table_' || oid END)
  FROM pg_class WHERE oid = live
$$;

-- definition follows the table's name in CREATE INDEX. Equal indexes of two tables have one signature, whose ordinal pairs
-- duplicate indexes one to one. The text of an expression can change when it is parsed again, so a shadow's index_<OID>
-- gets the definition of the index from which it was built. Its physical properties are always its own.
CREATE OR REPLACE FUNCTION rowship.describe_indexes(table_oid oid) RETURNS TABLE (index_oid oid, definition text, signature text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT x.indexrelid, suffix, summary || row_number() OVER (PARTITION BY summary ORDER BY x.indexrelid)
  FROM pg_index x JOIN pg_class i ON i.oid = x.indexrelid
    LEFT JOIN (pg_index JOIN pg_class original ON original.oid = indexrelid) ON original.oid = coalesce(
      CASE WHEN i.relnamespace = to_regnamespace('rowship_shadow') THEN substring(i.relname FROM '^index_([0-9]+)$')::oid END, i.oid),
    substr(pg_get_indexdef(original.oid), 1 + length(format('CREATE %sINDEX %I ON %s%s', CASE WHEN x.indisunique THEN 'UNIQUE ' END,
      coalesce(original.relname, ''), CASE original.relkind WHEN 'I' THEN 'ONLY ' END, pg_index.indrelid::regclass))) suffix,
    concat((suffix, i.relam, i.reltablespace, x.indkey, x.indnkeyatts, x.indclass, x.indcollation, x.indoption, x.indpred IS NULL,
      x.indisunique, x.indnullsnotdistinct, x.indisexclusion, x.indisvalid, x.indisready,
      ARRAY(SELECT (atttypid, attoptions)::text FROM pg_attribute WHERE attrelid = i.oid ORDER BY attnum))) summary
  WHERE x.indrelid = table_oid;
END $$;

-- Exchanges the heaps, indexes and TOAST tables of a table and its shadow, given in that order, without locks or checks.
CREATE OR REPLACE FUNCTION rowship.swap_storage(tables oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  pair oid[];
  name_suffix text;
BEGIN
  FOR pair IN SELECT ARRAY[a.index_oid, b.index_oid]
      FROM rowship.describe_indexes(tables[1]) a JOIN rowship.describe_indexes(tables[2]) b USING (signature)
      UNION ALL SELECT tables LOOP
    UPDATE pg_class target SET relfilenode = source.relfilenode, reltoastrelid = source.reltoastrelid,
      relfrozenxid = source.relfrozenxid, relminmxid = source.relminmxid,
      relpages = source.relpages, reltuples = source.reltuples, relallvisible = source.relallvisible
    FROM pg_class source WHERE target.oid = ANY (pair) AND source.oid = ANY (pair) AND target.oid <> source.oid;
    -- The flag for broken HOT chains describes the files.
    UPDATE pg_index target SET indcheckxmin = source.indcheckxmin FROM pg_index source
    WHERE target.indexrelid = ANY (pair) AND source.indexrelid = ANY (pair) AND target.indcheckxmin <> source.indcheckxmin;
  END LOOP;
  -- The old files need the layout of the dropped columns, and the defaults of those that were added without a rewrite.
  -- The table keeps both, because they also describe stored values of its row type. Its new rows have every column,
  -- with null in the dropped ones, so they are valid in any layout.
  UPDATE pg_attribute target SET atthasmissing = source.atthasmissing, attmissingval = source.attmissingval,
    attlen = source.attlen, attalign = source.attalign, attbyval = source.attbyval, attstorage = source.attstorage
  FROM pg_attribute source WHERE target.attrelid = tables[2] AND source.attrelid = tables[1]
    AND target.attnum = source.attnum AND (source.atthasmissing OR source.attisdropped);
  -- A TOAST pointer contains the OID of its TOAST table, so that table moves with the heap. The toast.* options do not.
  UPDATE pg_depend SET refobjid = parent.oid FROM pg_class parent
  WHERE parent.oid = ANY (tables) AND classid = 'pg_class'::regclass AND objid = parent.reltoastrelid AND deptype = 'i';
  UPDATE pg_class target SET reloptions = (SELECT reloptions FROM pg_class previous WHERE previous.oid = b.reltoastrelid)
  FROM pg_class a, pg_class b WHERE a.oid = ANY (tables) AND b.oid = ANY (tables) AND a.oid <> b.oid AND target.oid = a.reltoastrelid;
  -- pg_upgrade expects pg_toast_<OID of the parent>. The first pass avoids a unique violation on relname.
  FOREACH name_suffix IN ARRAY ARRAY['_swap', ''] LOOP
    UPDATE pg_class target SET relowner = parent.relowner,
      relname = concat('pg_toast_', parent.oid, CASE target.relkind WHEN 'i' THEN '_index' END, name_suffix)
    FROM pg_class parent JOIN pg_index ON indrelid = parent.reltoastrelid
    WHERE parent.oid = ANY (tables) AND indisvalid AND target.oid = ANY (ARRAY[indrelid, indexrelid]);
  END LOOP;
END $$;

-- Page and tuple SIReadLocks name blocks of the old files, and outlive their transactions. CLUSTER replaces them
-- by a lock on the whole table, which a rollback does not undo. So it runs on empty files, in a subtransaction that aborts.
CREATE OR REPLACE FUNCTION rowship.promote_predicate_locks(live oid, shadow oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_locks WHERE mode = 'SIReadLock' AND locktype IN ('page', 'tuple')
      AND (relation = live OR relation IN (SELECT indexrelid FROM pg_index WHERE indrelid = live))) THEN
    EXECUTE format('TRUNCATE ONLY %s', shadow::regclass);
    PERFORM rowship.swap_storage(ARRAY[live, shadow]);
    EXECUTE format('CLUSTER %s USING %I', live::regclass,
      (SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = live AND indisprimary));
    RAISE transaction_rollback;
  END IF;
EXCEPTION WHEN transaction_rollback THEN
  IF SQLSTATE <> '40000' THEN
    RAISE;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION rowship.find_exchange_problem(live pg_class, shadow pg_class) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN CASE
    WHEN current_setting('transaction_isolation') <> 'read committed' THEN 'transaction_isolation must be read committed'
    WHEN live.relkind <> 'r' OR shadow.relkind <> 'r' OR shadow.relhastriggers THEN 'both must be plain tables, and the shadow must have no trigger'
    WHEN (live.relpersistence, live.relam, live.reltablespace) <> (shadow.relpersistence, shadow.relam, shadow.reltablespace)
      THEN 'their persistence, access method or tablespace differs'
    WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid IN (live.oid, shadow.oid) AND attnum > 0
      GROUP BY attnum, CASE WHEN NOT attisdropped THEN (attname, atttypid, atttypmod, attcollation, attnotnull, attgenerated)::text END
      HAVING count(*) <> 2) THEN 'their columns differ'
    WHEN ARRAY(SELECT signature FROM rowship.describe_indexes(live.oid) ORDER BY 1)
      <> ARRAY(SELECT signature FROM rowship.describe_indexes(shadow.oid) ORDER BY 1) THEN 'their indexes differ'
  END;
END $$;

-- The replica role disables event triggers. The caller sets lock_timeout.
CREATE OR REPLACE FUNCTION rowship.exchange_files(live regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
DECLARE
  shadow regclass := to_regclass(rowship.get_shadow_name(live::oid));
  index_class pg_class;
  problem text;
BEGIN
  IF current_setting('server_version_num')::int / 10000 > 18 THEN
    RAISE feature_not_supported USING MESSAGE = 'table exchanges are tested only up to PostgreSQL 18';
  ELSIF shadow IS NULL OR NOT EXISTS (SELECT FROM pg_class WHERE oid = live AND pg_has_role(session_user, relowner, 'MEMBER')
      AND 'rowship'::regnamespace IN (SELECT relnamespace UNION ALL
        SELECT pronamespace FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = live)) THEN
    RAISE insufficient_privilege USING MESSAGE = format('%s is not a replicated table of role %I with a shadow', live, session_user);
  END IF;
  EXECUTE format('LOCK TABLE ONLY %s, ONLY %s', live, shadow);
  -- ALTER INDEX locks only the index. LOCK rejects indexes, so this takes their locks and changes nothing.
  FOR index_class IN SELECT i.* FROM pg_index JOIN pg_class i ON i.oid = indexrelid WHERE indrelid IN (live, shadow) LOOP
    EXECUTE format('ALTER INDEX %s OWNER TO %s', index_class.oid::regclass, index_class.relowner::regrole);
  END LOOP;
  SELECT rowship.find_exchange_problem(a, b) INTO problem FROM pg_class a, pg_class b WHERE a.oid = live AND b.oid = shadow;
  IF problem IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format('cannot exchange %s and %s: %s', live, shadow, problem);
  END IF;
  PERFORM rowship.promote_predicate_locks(live::oid, shadow::oid);
  PERFORM rowship.swap_storage(ARRAY[live, shadow]::oid[]);
END $$;

-- An exchange by format 1 or 2 gave each dropped column the layout of int. Only a string type has kept a trace of its own layout:
-- its collation. The collation "C" can also mean the type name, which has a fixed length.
DO $$
DECLARE
  damaged tid[] := ARRAY(SELECT a.ctid FROM pg_attribute a JOIN pg_attribute stamp USING (attrelid)
    WHERE a.attisdropped AND a.attlen = 4 AND a.attcollation NOT IN (0, 'pg_catalog."C"'::regcollation) AND stamp.attname = '_origin_counter');
BEGIN
  IF damaged <> '{}' THEN
    UPDATE pg_attribute SET attlen = -1, attbyval = false, attstorage = 'x' WHERE ctid = ANY (damaged);
  END IF;
END $$;

-- A shadow lacks the policies of its table, so only the agent may use the schema, whatever the default privileges say.
CREATE SCHEMA IF NOT EXISTS rowship_shadow;
DO $$
DECLARE
  command text;
BEGIN
  FOREACH command IN ARRAY ARRAY(
    SELECT format('REVOKE ALL ON %s FROM %s', name, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')) FROM (
      SELECT 'SCHEMA rowship_shadow', nspowner, nspacl FROM pg_namespace WHERE nspname = 'rowship_shadow'
      UNION ALL SELECT 'FUNCTION ' || oid::regprocedure, proowner, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc
      WHERE pronamespace = 'rowship'::regnamespace
        AND proname IN ('exchange_files', 'swap_storage', 'promote_predicate_locks', 'find_exchange_problem')
    ) object (name, owner, acl), aclexplode(acl) WHERE grantee <> owner
  ) LOOP
    EXECUTE command;
  END LOOP;
END $$;
-- Locking the tables causes hundreds of expected lock timeouts.
GRANT SET ON PARAMETER log_min_messages TO ${agent};
DO $rowship$
DECLARE
  tablespace_name name;
BEGIN
  FOR tablespace_name IN SELECT spcname FROM pg_tablespace WHERE oid IN (SELECT reltablespace FROM pg_class WHERE NOT relisshared) LOOP
    EXECUTE format('GRANT CREATE ON TABLESPACE %I TO %I', tablespace_name, ${agent_name});
  END LOOP;
END $rowship$;
GRANT ALL ON SCHEMA rowship_shadow TO ${agent};
GRANT EXECUTE ON FUNCTION rowship.exchange_files, rowship.get_shadow_name, rowship.describe_indexes TO ${agent};
