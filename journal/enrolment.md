# Enrolment

## Problem

An office needs a certificate before it can open a link, and only the head office has the authority's key. A depot can
reach only its parent.

## Options

| Option | Outcome |
|---|---|
| Copy the authority's key to the joining office | The first version. Kept only for rebuilding the head office |
| Put the office's finished key in the invitation | It could not be single-use, and the key would travel |
| A short token and the authority's fingerprint | Easy to paste, but the link port would have to accept anonymous TLS, and `join` would need its own trust manager |
| An intermediate authority at each hub | Enrols while the head office is unreachable, but each hub's disk could then mint any office |
| The invitation is a certificate with its own key | Chosen. The port keeps requiring client certificates. The cost is an invitation of about 1.8 KB |

The head office records the first public key that uses an invitation, and answers that key again. Otherwise a lost
response or a missing table would use up the invitation.

Renewal certifies the same key again. So it is idempotent, changes one file, and its response is useless to the hubs
that relay it. The cost is that keys do not rotate, and that there is no revocation short of retiring the office's ID.

A new office's ID is an argument. Taking the highest ID plus one would reuse an ID at a head office that was restored
from an old backup and has not caught up.
