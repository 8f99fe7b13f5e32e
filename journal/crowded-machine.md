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
- A small bookie flushed every 10 s instead of every second, unless 2 MB had arrived. Now [none flushes](bookie-files.md).
- The lab gave such crowded nodes a linger of 156 ms, and [later 40](#a-linger-that-outlived-its-reason). The hot node waits a fifth of that.

## A recovery that starved itself

The first run to reach a verdict kept every promise, but its split was aborted in the full restart, and waits never
returned to normal. The lease holder shares its process with a node, and gets as little CPU as any. Its one network thread
evidently fell half a minute behind: it evicted nodes that were alive, and admitted 137 at once just afterwards. Their
partitions went to others, and the 1,019 moves that then evened things out took 11 of the 32 cores in gossip and in
applying commits.

- Heartbeats came every 200 ms whatever the timeout, which is 7 s here. They now come five times in a timeout, and at
  least once a second. A node that is taking a copy keeps the old pace.
- A node that asks to join is admitted before any failover is recorded, and its old self isn't evicted meanwhile.
- After a few rumours in a row, the gap between them grows with the cluster. So does the gap between moves that only even
  out the nodes: 400 nodes make one a second. The price is that filling 100 new nodes takes a quarter of an hour.
- Repair waits while membership keeps changing, for 20 s at most. Every node had listed all logs at every change.

We didn't lengthen the split's deadline or the grace for this machine, which would have hidden all that. The changes weren't timed
apart, and the second run also had faster failover and was on another 32-core machine.

| one run each | before | after |
| --- | ---: | ---: |
| the split | aborted | done |
| `recovery_s`, limit 120 | never | 7.3 |
| moves to even out the nodes | 1,019 | 67 |
| the median node's memory, MiB, limit 250 | 149 | 157 |

## A linger that outlived its reason

A later run missed `recovery_s` though nothing was slow to recover. Calm means a p99 under 100 ms, or twice the hot topics' before the
split, and the linger alone kept the quiet topics at 153 ms. It had been chosen for BookKeeper's storage. By arithmetic it saves
less than it seems to: a quiet node gets ten appends a second, so it writes four entries a second with 156 ms and seven with 40.

The lab's cap is now 40 ms. The workload and its limits are as they were. With the [direct writes](page-cache.md) of the same day, one
run had a p99 of 40 ms over all topics and 17 on the hot ones, where it had been 153 and 65, and recovered in 1.8 s. The servers took 22
cores over the run, where they had taken 17 to 19.

That run also counted 4,077 topics as copied twice, and we had put such counts down to a destination that gave up on the old
copy. The givers' logs say otherwise. The split went on where it had stopped, and repeated 57. The rest were chunks of the moves that evened
out the nodes afterwards, each sent more than once. A taker asks again after 250 ms, which a node with a twelfth of a core can take to answer.
