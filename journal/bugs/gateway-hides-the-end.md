# Through a gateway, quiet partitions had no end while another was busy

Status: fixed.

**Found by** independent testing, after a report about another broker.

**How it showed.** A librdkafka consumer read six partitions, of which one got 20 records a second. After 15 s, 0 to 5 of the five quiet ones had reported their end, and their high watermark was -1 in 60 to 100% of the looks.
On Kafka, and on the nodes directly, all report it within a second.

**Cause.** A gateway gave an end only if the owner had confirmed it since the fetch began, and the busy owner ended each fetch before the quiet ones answered.

**Fix.** A fetch [waits a round trip for the ends that its reader needs](../ends-through-a-gateway.md).

**Tests.** `FetchRouterTest`'s tests of quiet partitions, and `RecordsOracleIT`.
