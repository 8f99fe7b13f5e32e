# 400 nodes on one machine

kestrel-one-machine.yaml leaves each node a twelfth of a core. Costs that nobody notices on a real machine add up, and
two of them fed on themselves. All were found by adding up CPU by thread name over every process.

## Reading the whole table

With 200 nodes on 16 cores, a full restart had not recovered after two minutes. The busiest thread was `table-loader`,
at 1.1 to 1.9 cores. A node that doesn't hear from the coordinator asks the store, and it read the *whole* table each
time. That also emptied its memory of recent commits, so its neighbours were sent whole tables too. The load made the
coordinator answer late, which sent more nodes to the store.

A node now reads the whole table once, to learn that it is its own cluster's, and commits from then on. A commit that
changes no partition shares the previous version's ring instead of copying and checking it.

## Rolling ledgers

With 400 nodes, writing the topics' history saturated the machine, so every bookie looked stuck for 400 ms now and then.
Writers moved to new ledgers 6,676 times in three minutes, each time opening new connections and leaving work for
repair. Moving away from a slow bookie is right when one is slow and harmful when all are. Each such move now doubles
the wait before the next, until 20 calm seconds have passed.

## Idle costs

- A copy notes its progress four times a second, and each note went to nine neighbours of each node. Notes that change
  no route now gather for 2 s.
- A small bookie flushes every 10 s instead of every second, unless 2 MB have arrived.
- The lab gives such crowded nodes a linger of 156 ms. The hot node waits a fifth of that.

## Where it stands

With these changes 400 nodes of 150 MiB each took 2 million topics, served the load, began the split and rode out the
coordinator's pause. In the full restart, 324 had rejoined when the lab gave up starting the rest: it had waited 60 s
for a killed process to exit. The likely cause is that it waited by process id, and that among 20,000 threads the id had
been reused. That has been changed, but **the workload has not been run to a verdict.**
