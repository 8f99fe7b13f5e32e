# After a move, librdkafka under another name didn't read its new partitions

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** A consumer that was named ClickHouse got `NOT_COORDINATOR` for its offsets, and never asked again.

**Cause.** The guard applied only to names that Cleave knew as librdkafka's, although bindings are told to give their own.

**Fix.** A former coordinator fetches the offsets from the owner for every stock client but Java's.

**Tests.** `FormerCoordinatorIT`.

**Cost.** While a group has no owner, the refusal can take 2 s.
