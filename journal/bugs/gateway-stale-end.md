# A gateway told readers that they were at the end when they weren't

Status: fixed.

**Found by** an independent tester of the Java client and the gateway.

**How it showed.** After appends to thousands of topics, fetches showed many of them without records and with their old high watermark.

**Cause.** The gateway took whatever an owner's answer left out as confirmed, but an owner answers as soon as its first 1,024 due topics have something.
Also, an owner reported each end once, even if the gateway threw that answer away or had forgotten the topic in between.

**Fix.** An owner marks an answer with the tag 10025 unless it has looked at every due topic and proved that it is the owner. The gateway then gives -1 for the topics that the answer leaves out.
An owner reports every topic that a gateway names, and the gateway forgets a topic's end when it names it. A deletion of records is reported in a session too.

**Cost.** An owner looks once more at each topic that a gateway names. Nodes of earlier builds don't send the tag, so the bug lasts until they are upgraded.

**Test.** `GatewayPollTest` and `FetchRouterTest`. They failed before the fix and pass with it. The tester's script no longer shows the bug, with or without its trigger.
