# Version numbers and conflicts

## Problem

The design family has parents hand out version numbers. Taken literally, that has four holes: a child that edits twice
before it hears back conflicts with itself, two hubs that are cut apart hand out the same number, the parent's answer
looks like an echo, and only the parent sees the conflict.

## Choice

An edit claims the next number and names the change that it replaced. Every office computes the heads and the winner
from the set of changes alone (`RowHeads`), so no verdict travels and arrival order cannot matter.

The parent's part is confirmation. It reports its applied knowledge to each child five times a second, and a child
counts a report only once it has applied all of it. Without that wait, two depots could each show version 2 of one
row as confirmed for a moment. An explicit message for each refused claim was considered. It would add a durable
table and a message type, and tell the child nothing that it does not have by then.

## Options for ancestry

| Option | Why not, or the cost |
|---|---|
| Forward everything in one causal order | No missing bases, but a live edit waits behind a 2-million-row backlog |
| A version vector in each row | Exact without missing bases, but up to 40 entries in each hot row and each change |
| One base for each change (chosen) | 16 bytes before compression. A change that overtakes its base records that base as missing, and the row's conflicts are hidden until it arrives |

## A case that the row-level model does not have

A state transfer omits the rows whose single head the receiver knows. If the receiver has such a row with a missing
base, the transfer covers that base without delivering it, and an ancestor would stay a head forever: a false
conflict. Sending the receiver's missing bases with the request does not work, because they change while the state is
built. The sender's changes of such a row form one chain, so the receiver drops each head that the sender knows and
whose version is below that of the missing base (`RowHeads.mergeOmittedState`). That is why a missing base is stored
with its version.
