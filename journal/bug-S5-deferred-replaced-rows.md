# S5: any role could forge the conflict log, and a large row stopped the agent

- **Found by** the tester of access control.
- **How it showed.** While an office was invited, a role without privileges inserted into `rowship.new_replaced_row`, and
  changed `kept` at every office. A resolution over 17 MB of `bytea` later failed the agent's session at each start.
- **Cause.** `defer_replaced_row` stores the row elsewhere and returns null. PostgreSQL then evaluates neither the view's check
  option nor capture's size limit. Publication moved all rows in one statement.
- **Fix.** An earlier trigger checks the privilege as the caller, and `defer_replaced_row` checks the size. Publication skips
  an oversized row of 0.2.0, which stays visible at its own office. The upgrade deletes rows with another office's origin.
  Other forged rows cannot be told from those of a role that has lost its privilege since.
- **Test.** `PrivilegeUpgradeIT`, steps 3 and 4.
- **Cost.** One more lookup of the conflict for each replaced row.
