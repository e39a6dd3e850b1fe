# Inviting and watching 250 offices

## Invitations

`office invite --config` replaced each invitation on each run, and added the offices one by one. A child of a new hub could fail, because the agent's
cached topology lacked the hub. The new offices are now checked together and added in one transaction. The output directory and the head office's
records are the only state, so a repetition needs no progress file.

A missing file is written again, which cancels a copy in transit. Keeping both invitations valid would avoid that, but a lost one could then not be
cancelled this way.

Adding and inviting 246 offices took 14 s, and a repetition 3.4 s, in one run on 4 shared cores at a load average of about 300 on 32 cores. Of 30
variants of the file, 20 gave the same result, and 9 were refused with their line. The last failed at a non-ASCII office name under an ASCII locale.

## Status

Folding only on a terminal would keep each script working, but the output would differ in a pager or a ticket. So it depends on the size: up to 50
offices are listed as before. Siblings in any equal state are folded, and not only healthy ones, because a dead hub gives 40 depots the same problem.
