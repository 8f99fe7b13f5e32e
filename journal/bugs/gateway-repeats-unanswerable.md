# A gateway repeats a request that no node can answer for 20 s

Status: partly fixed.

Known issue: a gateway can't tell a node that hangs up on a bad request from one that fails. If the request passes the gateway's own checks, it is repeated for 20 s, or for its own timeout if it is a join or a sync.

**Found by** an independent tester of malformed requests.

**How it showed.** Four DescribeConfigs, each with a name of 11,000 bytes of 0xff, held all four turns at a gateway. Another client's large DescribeConfigs waited for 19.5 s, and the nodes hung up on about 750 attempts.
It costs only time. Each token has turns of its own.

**Cause.** Each byte that isn't UTF-8 is read as a character of three bytes, so the name was too long for the node's answer, and the node hung up. The gateway repeats a read without counting.

**Fix.** Nodes and gateways refuse a request as they parse it if it has a string that can't be encoded again. The gateway's repeats are unchanged, because honest requests need them in restarts and failovers.

**What is left.** Any other request that parses and makes a node hang up is still repeated. The tester's logs suggest that some Metadata requests do, with a `NullPointerException` that wasn't traced.

**What it costs.** A string of over 10,922 bytes is encoded once more. A request with such a bad string loses its connection even if its answer wouldn't have repeated the string.

**Tests.** `BoundedReaderTest` fails without the fix. `UnansweredCallsTest.aRequestOnWhichAHealthyNodeAlwaysHangsUpIsSoonGivenUp` is expected to fail. On real processes the other client is now answered after 0.1 s, and no node hangs up.
