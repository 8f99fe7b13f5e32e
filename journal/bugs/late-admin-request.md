# A paused coordinator carried out operators' old requests

Status: partly fixed.

Independent testers of the control plane and of the operator's tools both found it. A caller gave up on a paused coordinator and got its way at
another. When the first woke, it passed the old request on: a retention of 10 s came back and deleted records, a held move was released, a node drained again.

**Cause.** An order named nothing that it was based on, so the lease holder couldn't tell an old one from a new one.

**Fix.** Every order carries a `Basis`, the table version that its caller read first. The table's `PastOrders` say when each subject was last given an
order, and `PendingRequests` refuses an order whose subject has a later one, in the step that drafts the commit. An order that finds nothing to change is
noted as well, since "keep 7 days" must also beat an older "keep 10 s" that hasn't arrived yet. For `accept-loss` the basis names the node's disk, because
a disk that is lost later isn't in the table. No clock is involved. [The reference](../../docs/reference/admin-changes.md) lists every request.

A plain HTTP caller names no basis. The first coordinator reads one for it and only then reads the socket, so a caller that is found waiting gives
all its later orders after that basis.

**What is left, and why.** If the request arrives late but the closing of its connection doesn't, the server sees exactly the bytes of a new request.
Only the caller can tell them apart. Demanding the header would close this, and would break every script that calls the API with one `curl`.

Known issue: a program that calls the admin API without the header `Cleave-Basis` can have an abandoned change carried out later, over a newer one, if a
proxy or the network delivers the request late and keeps back the closing of the connection. An old, shorter retention would then delete records.
The `cleave` command and the console are not affected. Send the header, as `docs/reference/admin-changes.md` describes.

**Cost.** A change takes one more call, and an order that changes nothing takes a commit. Of two operators who change one subject at the same moment, one is
refused. Commits have a new kind of change, which earlier builds can't read.

**Tests.** `LateOrdersTest` delivers old copies of orders at random later times and under later lease holders, and fails when a new kind of request has no
subjects. `LateAdminCallsTest` holds a real client's attempt back, hangs up on a stalled holder, and shows the known issue.
`AdminServerTest` fails when a route is missing from the reference. Both testers' scripts pass, also with `--drain` and as controls.
