# A refused `cleave node accept-loss` had already given up a disk

Status: fixed.

Found by an independent tester of the operator's tools. `cleave node accept-loss 1 99 --yes` exited with 1, after it had acted on node 1.

**The cause.** The command sent one request for each node.

**The fix.** It first asks the lease holder about every node, which refuses one that is unknown or not running, and only then gives any order. If a
later order fails all the same, because something changed in between, the message names the nodes that were done.

**The cost.** One more request for each node.

**The test.** `OperatorIT`.

**What was run.** The tester's script passes, with and without its control.
