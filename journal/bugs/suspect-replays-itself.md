# A suspected source was told to replay its own log

Status: fixed.

**Found by** independent testing, which split an overloaded partition of a million topics four ways among four nodes.

**How it showed.** The source logged `read ahead in the log of` with its own id. It built a second copy of its topics for 13 to 23 s, on a third of its one core,
in three runs of three. One pair of runs had a split of 20.8 s with that replay, and of 9.4 s without.

**Cause.** A hot node is suspected after 100 ms, but counts as fit for 500. `HeirPlanner` took it out of its first choice of heirs, and not out of the last resort, which is any fit
node with memory. That is reached when a split's destinations are all the other nodes.

**Fix.** No choice includes the suspect or a node that may fail with it. A source that has inherited its own gift isn't warned either.
A node that is back before its partitions have heirs has forgotten them, so its follower now goes before it.

**Test.** `HotNodeTest.aSuspectWhoseSplitGoesToAllOtherNodesIsNotToldToReadItsOwnLog` and `aFollowerInheritsEvenIfTheNodeIsBackFirst`.
