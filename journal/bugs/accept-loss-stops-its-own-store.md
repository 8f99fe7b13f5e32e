# `cleave table accept-loss` ended the store that it was writing to

Status: fixed.

**Found by** the replay of an independent tester's script. It came with [the second roll call](cut-off-nodes-outlive-their-epoch.md).

**How it showed.** Where nodes share their processes with the store's members, all exited, and the command failed with `ConnectionLoss`. The store stayed barred. Both of two runs did that.

**Cause.** A node exited as soon as it had answered the second call, which comes before the new epoch is written. The tests with real processes gave the store processes of its own.

**Fix.** The node still stops before it answers, but its process exits only once the store is no longer barred. It answers further calls meanwhile, so the command can be repeated.
Having the command reconnect was rejected, since nothing may be there to restart the processes.

**Cost.** After a refusal at the second call, the other nodes' processes run on and serve nothing.

**Tests.** `SilentNodesRefusalTest.aDismissedNodeExitsOnly…` failed before the fix. `aDismissedNodeAlsoExits…` covers a store whose newest data is put back instead.
