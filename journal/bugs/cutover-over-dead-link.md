# A split cut over across a link that had long been dead

Status: fixed.

An independent tester of the control plane cut the link between the nodes of a held move, and released it 15 s later. It cut over, and both healthy nodes were evicted.

**Cause.** A copy that had once caught up went on saying so for ever.

**Fix.** It says so only if the source has answered in the last second. The split then waits before cutover, where no append does, and is aborted at its
deadline unless the link comes back. A link that dies in the last second before a cutover is handled like one that dies after it.

**Cost.** A source that is silent for over a second delays the cutover until its next answer.

**Test.** `DeadLinkTest`. The tester's script passes, also as a control.
