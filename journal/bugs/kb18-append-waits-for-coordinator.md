# Appends waited through a coordinator's outage although the new owner served

Status: fixed.

It was known by reasoning, and an independent tester who checked clients' histories showed it. A gateway couldn't reach a partition's source, and the
coordinator froze just after the cutover. The gateway's appends waited for all of the 26 s that it was away.

**Cause.** Nodes [keep an unfinished hand-over from clients that only ask](../hand-over.md), and learned that it had finished only from a commit.

**Fix.** A node keeps it back for 2 s at most, from the first question about it (`NewsDelay`). With a question held for up to 2 s before and after,
such a client is told within about 6 s, whether or not a coordinator runs.

**Cost.** If a source takes longer than that for its last passes, clients that ask are sent to the destination early, and wait there.

**Test.** `NewsDelayTest`. The tester's script passes, also as a control.
