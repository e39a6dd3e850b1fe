-- The edits whose tokens this office has revoked, as RevokedRows digests them.
CREATE TABLE rowship.revoked_row (digest uuid PRIMARY KEY);
