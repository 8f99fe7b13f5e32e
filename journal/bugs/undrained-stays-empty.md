# An undrained node stayed empty if a partition had once been moved off it

Status: fixed.

An independent tester of the control plane found it with a move, a drain and an undrain.

**Cause.** The rebalancer took any listed move from a node as a wish to keep that node empty.

**Fix.** It ignores aborted moves, and those that began before the node's last drain or undrain, which the table [now remembers](late-admin-request.md).
It costs nothing more.

**Test.** `UndrainTest`. The tester's script passes, also as a control.
