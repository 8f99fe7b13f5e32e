# librdkafka couldn't describe a large group

Status: fixed.

**Found by** independent testing.

**How it showed.** A group of 1,200 members with subscriptions of 3.8 KB got `NOT_COORDINATOR` from every node but its owner, and librdkafka asks only the node that gave the list.

**Cause.** Nodes pass on descriptions of up to 4 MiB.

**Fix.** A larger one is passed on without its subscriptions, which is the cost. Its members and assignments always fit. Raising the limit to 11 MiB would have let one description hold up the nodes' own messages.

**Test.** `GroupRelayTest`.
