# Retiring an office that holds tokens

## Problem

`office retire` revoked tokens at once. A connected holder wrote for a moment beside the head office, and an unreachable one for as long as it stayed offline (L19).

## A connected holder

| Option | Verdict |
|---|---|
| The head office acquires the office's tokens first | It can be undone, but the office can request others meanwhile, and keeps its deleted keys and new keys |
| The office sets the flag that refuses all protected writes, and delivers its last ones | Chosen. The flag exists for an office that has learned of its retirement |

The office waits for each transaction that had a write lock on a protected table, because it may have passed the guard. The head office waits until it has applied the office's changes.
After a minute the retirement proceeds anyway, and what is left becomes late edits. An interrupted command leaves the office refusing until the command is repeated.
`--refuse-late-edits` skips all of it, because a stolen server must not be able to delay its retirement.

## An unreachable holder

A mandatory option was rejected. Retiring is the documented remedy for a destroyed holder, so each existing script would need the option, and it would state no more than the command does.
The command names the office and its tokens, and asks on a terminal. Finding an office unreachable takes 5 s, and only if a table is protected.

## What no design can remove

Take a holder that receives no message. In one history it is only cut off, and must keep writing, for any length of time. In another it is retired, replaced or a memory image. Its disk, memory and input are
the same in both, so it accepts a write in both or in neither. The head office cannot tell it from a destroyed holder, whose rows must become writable again. A lease would end the first history's
writes. So either offline writes have a limit, or a destroyed holder's rows stay read-only for good, or two writers are possible. The first two break stated requirements. In the third, the
higher epoch wins and the other edits are logged as conflicts.
