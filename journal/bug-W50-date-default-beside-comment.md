# W50: a constant date was refused as a default beside the word "now"

**Found by** the tester of clients, with `COMMENT ON TABLE item IS 'Items are now versioned'` in the same script.

**Cause.** PostgreSQL stores `'now'` as a constant, so the head office searches the script for such words. It searched every literal.

**Fix.** Only statements with `DEFAULT` count, and only a literal or an element of one that PostgreSQL reads as a time.

**Test.** `MigrationReplayIT.acceptsStatementsThatOnlyResembleRefusedOnes`; `refusesScript` has the relative defaults. There is no cost.
