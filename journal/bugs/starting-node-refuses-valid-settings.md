# A node without a table refused valid settings for good

Status: fixed.

**Found by** independent testing.

**How it showed.** After a full restart, creations and edits with `cleanup.policy=compact` got `INVALID_CONFIG` for some seconds, with the advice to raise the format level.

**Cause.** The Kafka port serves before the node has a table, and the placeholder has level 1 and the default retention. Descriptions of settings and of the cluster were taken from it too.

**Fix.** `FirstTable` holds those requests until there is a table, and closes the connection after 10 s. That wait is the cost.

**Test.** `FirstTableTest`.
