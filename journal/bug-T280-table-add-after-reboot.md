# T280: a `table add` waits for an offline sibling

Found by the tester of the fix of [L101](bug-L101-repeated-table-add.md), which causes it. It is open.

**How it shows.** The head office and a hub reboot while another hub stays offline. After a `table add` of a table that has rows at the
first hub, the head office's later changes wait there.

**Cause.** The migration waits up to 5 minutes for the parent's catch-up, which needs the offline office. A reboot cannot be told from
a restore. The wait stays, because publishing a backup's rows again loses data.

**Test.** `python3 -m known_issues T280`.
