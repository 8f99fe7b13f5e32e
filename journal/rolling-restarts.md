# Stopping a node without a failover

## The problem

A stopped node's partitions waited for its timeout and a replay, as after a crash. The aim is no wait above 250 ms in a
rolling restart, with nothing for the operator to remember.

## What we do

On SIGTERM a node goes on serving, and says `Leaving` with each heartbeat. The coordinator moves its partitions by
ordinary hand-overs, and evicts it once it has nothing left to give. The eviction moves the other logs off its bookie, and
300 ms later it exits. Its next incarnation is filled like a new node. It stops waiting when no lease holder answers, when
most nodes are leaving, or after `stop.patience`. None of this is needed for safety.

We didn't reuse the table's mark for draining. Somebody would have to clear it after the restart, and it moves the node's
stored copies too.

## Measured

Six node processes on three failure domains and 16 shared cores, data in memory, 48 partitions, 40,000 topics and 10,000
appends a second. The nodes were restarted in turn, each once the last had its share again. The checker passed every run.
One run of each, on a 32-core machine that other work kept at the load average shown.

| how | load average | coordinators | restarts under load | stopping took | worst wait |
| --- | --- | --- | --- | --- | --- |
| SIGTERM | 40 to 65 | their own processes | 6 | 1.1 to 1.8 s | 54 ms |
| SIGTERM | about 80 | in every node | 4, and the stop of a fifth | 1.6 to 3.5 s | 1,204 ms |
| SIGTERM | over 100 | in every node | 2, and the stop of a third | 2.9 to 10.2 s | 4,325 ms |
| SIGTERM, after the fix below | about 70 | in every node | 5 | 1.6 to 4.6 s | 171 ms |
| SIGKILL | 90 to 150 | their own processes | 4 or 5 | | 2,966 ms |

In the third the machine was so starved that a node was evicted for silence before any restart.

`cleave down` of five nodes took 1.4 s.

[A later run](even-nodes.md#on-an-idle-machine) had the hot split's whole load, on an idle machine.

## What we had wrong

We expected the stop to be the hard part. In the second run the long wait came instead when a restarted node was given
its first partition back. Its first request made Kafka's library load some 500 message classes: the first append to each
of four new nodes took 57 to 470 ms. A node now loads them as it starts, and the same appends took 53 to 70 ms.
