# A client with a home node can get a high watermark of -1, or an old one

Status: partly fixed.

**Found by** two fault scripts of independent testing, once more clients were given home nodes.

**How it showed.** Their plain reader, connected to a node, got a high watermark of -1 without an error during faults. Once it got 90, with 91 confirmed.

**Cause.** It sends Metadata in version 4, as a Sarama that is set to Kafka 0.11 does, and so was given a home. A home answers fetches as [a gateway](../../docs/operating/gateway.md) does.

**Fix.** Version 4 counts only if the client also numbers its requests as Sarama does. That takes the change back for such readers, and mends nothing for clients that need a home.

Known issue: those still get -1 while an owner stalls, and with records a high watermark that may be a little old.

**Tests.** `ClientTest`. What is left has no marked test.
