# A node that was cut off from the store was made an heir

Status: fixed.

An independent tester of the control plane cut one node off from the store and killed another. The first was given some of the dead node's partitions,
couldn't find its log, and appends waited two minutes for its eviction.

**Cause.** The lease holder knew of the cut, but used that only for the status.

**Fix.** Such a node is chosen as an heir only if no other is fit. A node reports the cut only after 3 s, so it can still be chosen just after one. An heir
that reports it for three node timeouts is therefore evicted, counting only time in which some fit node has the store.

**Cost.** That eviction also fails the heir's own partitions over, as the later one did.

**Test.** `HeirWithoutStoreTest`. The tester's script passes, also as a control.
