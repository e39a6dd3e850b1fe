-- A restamp would fire these triggers as the agent's role. The prefix keeps their order among themselves.
SELECT string_agg(format('ALTER TRIGGER %I ON %s RENAME TO %I', tgname, tgrelid::regclass, 'A' || tgname), '; ')
FROM pg_trigger g WHERE tgrelid = ANY (rowship.list_user_tables()::oid[]) AND tgparentid = 0 AND rowship.has_reserved_name(g) GROUP BY tgrelid
