# A gateway repeats a request that no node can answer for 20 s

Status: fixed.

**Found by** an independent tester of malformed requests.

**How it showed.** Four DescribeConfigs, each with a name of 11,000 bytes of 0xff, held all four turns at a gateway. Another client's large DescribeConfigs waited for 19.5 s, and the nodes hung up on about 750 attempts.
It costs only time. Each token has turns of its own.

**Cause.** Each byte that isn't UTF-8 is read as a character of three bytes, so the name was too long for the node's answer, and the node hung up. The gateway repeats a read without counting.

**First fix.** Nodes and gateways refuse a request as they parse it if it has a string that can't be encoded again. A string of over 10,922 bytes is encoded once more for that.

**Second fix.** A gateway sends a request only on a connection that the node has answered on. So a restart or a failover costs a request one hang-up, and it is given up after 15, which takes about a second.
Three were proposed, but a node that is short of memory hangs up too, and three attempts take only 3 ms. The gateway's own timeouts don't count.

The tester's `NullPointerException` in Metadata can be had by asking for a missing topic by its id in version 10 or 11, whose answer can't leave the name out. Nodes and gateways now refuse such a request as they parse it.

**Tests.** `BoundedReaderTest`, `UnansweredCallsTest.aRequestOnWhichAHealthyNodeAlwaysHangsUpIsSoonGivenUp` and `WideMetadataTest.aTopicIdInAVersion…` fail without their fixes.
`aRequestOutlastsTheHangUpsOfSeveralRestarts` shows the other side.
