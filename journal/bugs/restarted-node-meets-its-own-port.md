# A restarted node could end because its own port was in use

Status: fixed.

**Found by** `thousand-light.yaml`, where it struck one of 1,000 nodes in the full restart.

**How it showed.** The node ended with "can't listen for clients: Address already in use", and nothing restarted it. After a full restart an open log needs all three of its disks, so one owner's 130 partitions waited for that node until the run ended. Nothing was lost.

**Cause.** A restarted node [keeps its port shut](../restarting-quickly.md) until it serves. To report a bad address at once, it listened and closed again. The failure came in the node's first turns, before the process had logged its start.
Java closes a socket that is registered with a selector only in that selector's next turn, and the machine had 40 starting processes on 8 cores. So the second attempt very probably met the first one's socket. An outgoing connection could also have been given the free port.

**Fix.** The node binds a plain socket that doesn't listen, and closes that just before it listens. That closes at once, and keeps the port from outgoing connections meanwhile. `ReservedPortTest` has the cases. The race itself wasn't reproduced.
