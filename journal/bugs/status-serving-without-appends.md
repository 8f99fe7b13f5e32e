# The status said "serving" while no append could be acknowledged

Status: fixed.

An independent tester of the operator's tools firewalled the bookies' port. The problems named it, but `cleave status` exited with 10 and `/readyz` answered 200.

**Cause.** `HealthDiagnosis.isServing` didn't ask whether the owners can write their logs.

**Fix.** An owner whose log doesn't work, or has stalled for 3 s, makes the cluster not serving. It costs nothing.

**Test.** `ClusterHealthTest`. The tester's script passes, also as a control.
