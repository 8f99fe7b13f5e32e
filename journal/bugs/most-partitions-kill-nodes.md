# Three nodes founded with 65,536 partitions evicted each other

Status: fixed.

**Found by** independent testing.

**How it showed.** The cluster never served, and a node exited as stuck.

**Cause.** A node's work in adopting partitions grows with the square of their number, and it sends no heartbeat meanwhile.

**Fix.** `cluster.partitions` is at most 16,384, which is what the workloads of 1,000 nodes use. The work itself is unchanged. In one run with that many on three nodes of a busy machine, appends went on 3.1 s after a kill.

**Cost.** A cluster that was founded with more must drop the setting, which has no effect after the founding. Its table is still read.

**Test.** `ConfigTest`.
