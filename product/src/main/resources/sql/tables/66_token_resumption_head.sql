-- True once the children of a suspended head office have shown that no promotion has replaced it.
ALTER TABLE rowship.token_resumption ADD is_head_confirmed boolean NOT NULL DEFAULT false;
