# One record of 1 MiB stopped all copying to a second site

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** MirrorMaker's task ended with `RecordTooLargeException`, also after a restart.

**Cause.** Cleave's client writes values of 1 MiB, which Kafka's producer refuses by default.

**Fix.** Both pages give MirrorMaker's producer the largest request that Cleave takes, and the memory for it. The producer measures a record before it is compressed.
A record that fits only when compressed is [another case](recompressed-record-stops-second-site.md).

**Tests.** `SecondSiteIT`, which takes its settings from the page.
