# A move reordered the records of a librdkafka producer with default settings

Status: partly fixed.

**Found by** independent testing, in one run of a load, where kafka-python 2.3 showed it too.

**Cause.** librdkafka's log shows it. It hears of the new leader while batches are still on their way to the former one, and sends the next ones there at once. The earlier ones are then refused, and stored behind them.

**The first fix.** A connection that has carried batches without sequence numbers is shown a moved partition without a leader for 200 ms. The client holds its records back meanwhile, and the refused ones return to their places in its queue.
It gets no hint at the new leader in a refusal either.

Five producers wrote to six partitions each while routing partitions were moved for 70 s, on a crowded machine. Each row is one run.

| build | moves | times that the order broke | records out of order |
| --- | --- | --- | --- |
| before | 171 | 31 | 399 |
| after | 174 | 2 | 18 |

**Its cost.** Such a producer asks for metadata once more in a move, about 250 ms later. In the second run, a partition's waits of over 0.2 s had a median of 0.5 s, and the longest was 4.3 s. They weren't measured in the first.

That was only a guess at the time. It also begins again at each node that the client asks, so on 12 nodes a move held such producers for 1.4 to 2.4 s.

**The second fix** adds the owners' word, on any of the client's connections (`NewLeaders`). Reading the code also gave a second cause: a new owner that takes over 250 ms to bring a range in refuses the first batch and stores the next.
The leader is now withheld until the new owner serves the range, and the former one has answered the client's batches and refused none for 200 ms. A silent owner is waited for until 3 s after the move.

The same producers ran for 45 s, while one end of each move was paused for 450 ms at a time. Each cell is one run, with the times that the order broke.

| build | former owner paused | new owner paused |
| --- | --- | --- |
| the first fix | 1 in 20 moves | 1 in 22 moves |
| asking only live owners | 10 in 18 moves | 2 in 21 moves |
| asking frozen ones too | 0 in 28 moves, with no eviction | 0 in 24 moves, with no eviction |

**Taking the first fix out** (`LeaderChanges`) cut the waits on 12 nodes to 0.6 to 0.8 s, but was undone. The order then broke once in 100 moves without a fault, and once in 29 with pauses and an eviction. Neither cause was found.
With the first fix in, it held in 94 moves without a fault. That is too few to show that those causes are covered.

**A wrong guess** was that an evicted owner needn't be asked. The pauses had some evicted, with batches in their sockets. One that still takes connections is now waited for, for 10 s, but only by a connection that has carried such batches.

**Cost.** For six minutes after a move, Metadata from librdkafka and from unknown software waits for a round trip to the former owners, and for 400 ms if one is silent. A plain producer whose timeouts are below 10 s can wait that long for a frozen owner's heir.

**Why the rest stays.** The batches have no numbers, and nothing ties one client's connections together, so no node can know of a batch that the network holds.

| option | verdict |
| --- | --- |
| The former owner passes batches on. | They would race the direct ones. [An attempt for Java](java-acks-one-reorders-in-moves.md) held those back, and was undone. It allowed the network the same 200 ms, and needs a client that pauses when asked, which librdkafka doesn't. |
| Both owners close the client's connections. | It reconnects and sends again, and a reconnection can't be told from another client with the default id. |
| A home node for every librdkafka client. | Its first request doesn't show that it is such a producer, so all would pay a hop. A home also changes when nodes come and go, with the same race. |
| Wait for a frozen owner until the client's timeout. | No request states that timeout, and lowering it is how direct clients get over a freeze. |

**The third fix** has a live former owner [pass the batches on](../passing-appends-on.md). It replaced the first fix, and left the second only for former owners that refuse.

**The fourth fix** is for a partition that returns to a node, which unasked moves make common. A client that turned away just then had batches held at both nodes, and the earlier tenure's went first, although they were the later ones.
The simulation had left such topics out of its check. With them in, 7 of 100 seeds broke the order. The two nodes now compare the batches' timestamps, which by default come from the producer's own clock, and 1,100 seeds kept the order.

| option | verdict |
| --- | --- |
| Always let the returned node go first. | A sparse partition's first batch can reach the other node just before the client turns back. |
| Compare when the batches arrived. | It gives up the 75 ms that the network is allowed. |
| Withhold the leader around a return. | It costs every such client a wait, and a node with an old table defeats it. |
| Never move a range back within six minutes. | Three nodes would soon have no destination, and operators could still do it. |
| **Compare the timestamps.** | Chosen. An application whose own timestamps fall can now lose its order when it turns *to* a returned node too: 6 of about 150 such seeds did. |

**The fifth fix** is for two batches that end in the same millisecond, which the fourth couldn't order. A producer does that whenever one record just misses a batch and no other follows within its linger.
The simulation's timestamps had never been equal. With every other pair equal, 4 of 300 seeds broke the order. The nodes now compare the batches' first timestamps too, and the earlier batch has lingered, so its first is lower.
Two librdkafka producers with the default linger wrote 35,025 batches in bursts. Of those, 261 ended in the same millisecond as the one before, and none also began in the same.
Going by the first alone would need no new field, but a node of an earlier build would compare it with a last one, and those are often equal.

**The sixth fix** came from the one of those four seeds that still failed. Its move paused for 2 s, since the simulation made the source's log unreadable, and two lost messages cost the former owner another second.
So the new owner's 3 s of patience ran out, although the former one couldn't have stored anything for most of them. A pause of over 3 s did that with no fault at all, and the largest splits have had waits of that length.
The patience now begins once the range has arrived, or after 5 s, when the former owner has given up. With both fixes, 1,500 seeds kept the order.

**What is still in the way, in a move alone.** Each case needs the producer to turn to a new leader just then, which by default it does once in five minutes.

| case | why it stays |
| --- | --- |
| The partition returns to a node, and all records of two batches have one timestamp. That takes no linger, a batch that fills within a millisecond, or the application's own timestamps. | Node A holds one batch and node B the other. A producer that went from A to B and one that went from B to A show them the same requests. Correlation ids count for each connection, and the Metadata that turned it may have come from a third node. |
| The pause lasts for over 5 s. | The former owner refuses the batches, since the connection's other partitions wait behind them, and the client's retries then race what it has sent to the new owner. |
| The client's own thread holds a batch for 75 ms. | To the nodes that is a slow network. |

**kafka-python 2.3 through a gateway** needs an outage. Its source puts each failed batch at the front of its queue, so the five that it has in flight come back reversed when a connection is lost, whatever the broker does. That was read, and not run against Kafka.
Through 16 moves and no fault, version 2.3.0 with its defaults stored 42,742 records through a gateway and 42,789 directly, each once and in order.

**Tests.** `PassingSimulationTest`, `PassingScenariosTest`, `ConstantMovesIT`, and `NewLeadersTest`, whose last test is expected to fail.

Known issue: A directly connected producer without idempotence, such as librdkafka's by default, can store records out of order after a fault: after a crash, when an owner stays frozen or is cut off, or when the network holds a batch for over 75 ms just as the producer turns to a new leader. Without a fault, it must turn during a pause of over 5 s, or just as a partition returns to a node, with two batches whose timestamps are all equal or fall. kafka-python 2.3 reverses its own retries in an outage, also through a gateway. Set `enable.idempotence=true`, or at least use a gateway.
