# A home that is cut off from the other nodes keeps its kafkajs clients

Status: open.

**Found by** independent testing of a fix.

**How it showed.** Four producers had nothing confirmed in a cut of 70 s, although their topic's owner was healthy. 3aceeb6 waited 0.2 s.

**Cause.** A node that has once reached the others agrees to be a home for good, and by its stale table names itself again.

**Fix.** None yet. Homes prevent a loss of records, so they stay.

**Tests.** None yet.
