# S4: a token request with a null key stopped the other offices

- **Found by** the tester of access control.
- **How it showed.** After `add_token_hold_keys(id, '[{}]')`, every office but the head office failed with a
  `NullPointerException` at each start.
- **Cause.** Holds did not validate keys. The head office granted the token and logged a tombstone. The compact form of an
  integer key drops its length, so the stored null read back as another key than the one that apply had locked.
- **Fix.** `list_token_keys_N` refuses null and oversized keys for all callers. `TokenTable.readTokens` ignores them, since an
  office of 0.2.0 can still ask. Apply skips such a transfer, so a blocked office recovers when it is upgraded, and the upgrade
  deletes the stored tombstones. A row from before set-up can have a longer key, so only keys that never had a row count.
- **Tests.** `RoleIsolationIT.refusesAHoldOfAKeyThatNoRowCanHave`, and `PrivilegeUpgradeIT`, which blocks a network of 0.2.0.
- **Cost.** One comparison for each applied change, and a scan of each protected table's tombstones in the upgrade.
