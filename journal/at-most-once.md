# Changes that take effect at most once

## Problem

A client sent a cancellation to a paused host, timed out, and cancelled through another host. It then requested
estimates, which were acknowledged. When the first host resumed, it read the old request from its socket and cancelled
them. Every entry was idempotent when repeated at once, but not after a later change. Accounts had the same fault:
a delayed revocation hit the name's next token, because the host looked the token up only when it resumed.

## Options

| Option | Verdict |
|---|---|
| The host puts the revision that it saw into the entry | Too little alone: a host that resumes catches up first, and sees the new revision. Kept for requests without a key. |
| The client's `Qpunet-Position` bounds what a change may affect | Not built. A new client, such as each CLI command, has no position. |
| Drop a request whose connection has closed | Too little alone: a partition or a proxy hides the closing. Kept for requests without a key. |
| The client names each change, and the ledger keeps its outcome | Chosen. It needs no clock, and covers every kind of entry in one function. |

The ledger must also record a change that did nothing or was rejected. A cancellation of an ended sweep, or the
revocation of an unknown name, is harmless when it is answered and harmful later. So the routes no longer answer
those from their replica. That moved the check for the last administrator into the ledger, which also closed a race
between two administrators who revoke each other.

Outcomes never expire, because no bound on a delay is known. Each is one small row, and batches have none.

## Checks

With the planted defect `repeated-change`, the fault harness reports a violation in its shortest run. The scenario
`delayed-duplicates` pauses each of three hosts with requests in its sockets, and had no violation.
