# T280: a `table add` waits for an offline sibling

Found by the tester of the fix of [L101](bug-L101-repeated-table-add.md), which causes it. It is open.

**How it shows.** The head office and a hub reboot while another hub stays offline. After a `table add` of a table that has rows at the
first hub, the head office's later changes wait there.

**Cause.** The migration waits up to 5 minutes for the parent's catch-up, which needs the offline office. A reboot cannot be told from
a restore. The wait stays, because publishing a backup's rows again loses data.

**A second trigger**, found by the tester of the later fix of L101 (363c274f), which causes it. A hub and its depot go down, and the depot is moved
under the head office and started. A `table add` then waits there although the new parent never rebooted: the former parent has not answered, and
lies behind the new one (`PublicationCheck.checkUnansweredOffices`). An edit had not arrived after 45 s; by reading, it takes 5 minutes. `status` says
that it waits for the catch-up of the head office, which is current. A reboot after the depot has learned of its move causes no wait.

**Test.** `python3 -m known_issues T280`.
