-- Gives Django's sequences the mode that set-up now chooses, unless a key shows that the application calls nextval.
-- The fix script of earlier formats has widened the keys of Django's own tables, whose models hold 32 bits.
SELECT format('SELECT rowship.set_sequence_mode(%L, %L) WHERE NOT EXISTS (SELECT FROM rowship.office o, %s t'
    ' WHERE t.%I BETWEEN o.id::int8 << 51 AND (o.id::int8 << 51) + (1::int8 << 44))', sequence,
  CASE WHEN relname IN ('auth_user', 'auth_group', 'auth_permission', 'auth_user_groups', 'auth_user_user_permissions', 'auth_group_permissions',
      'django_content_type', 'django_admin_log', 'django_site', 'django_flatpage', 'django_redirect')
    THEN '32-bit' ELSE 'default-only' END, relation, column_name)
FROM rowship.get_sequence_uses(rowship.list_root_tables()) JOIN pg_class c ON c.oid = relation
WHERE is_bound AND rowship.get_declared_mode(sequence) IS NULL AND rowship.is_django_sequence(sequence)
  AND coalesce(rowship.get_current_mode(sequence), 'ranged') = 'ranged' AND rowship.has_key_default(sequence, relation, column_name)
