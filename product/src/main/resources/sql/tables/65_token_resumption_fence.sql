-- Whether the head office has a token_fence that makes the tokens usable despite pending offices.
ALTER TABLE rowship.token_resumption ADD is_fenced boolean NOT NULL DEFAULT false;
