# Transactions

Exactly-once Streams, Flink's exactly-once sink and every transactional producer were refused. The aim was transactions that no split or failover aborts, and that take half of Kafka's time.
[The internals page](../docs/internals/transactions.md) has the protocol that was built.

## Options

| option | outcome |
| --- | --- |
| A log of transactions with its own partitions and elections, as in Kafka | Not built. The ring already checkpoints, moves and recovers items, so the coordinator is a third kind of item. |
| Storing a batch while its participant is being enlisted | Not built. It saves a write in a row, but leaves open transactions that no coordinator knows of. |
| Enlisting only in memory | Not built. A failover would abort open transactions, and Flink would lose those that it had checkpointed. |
| `LateRule` and a record of changes for the old protocol's requests | Not built. That rule knows a client by its host and id, and keeps up to 128 entries. A producer is known by its epoch, so two stored connections decide the same question. |
| Trusting the connection that opened an old-protocol transaction | Built in 8474038c, and replaced. It assumed that a producer awaits each answer, and [librdkafka doesn't](bugs/abort-overtakes-addition.md). |
| Logging at once that a decision has reached every participant | Not built. That write would be under way just when the next transaction enlists. It goes with the next change instead, and an heir that lacks it only repeats the decision. |
| Writing the whole transactor into each log record | Not built. A transaction of 10,000 participants would write its list 10,000 times. Records hold changes, as a group's do. |

[Another entry](participants.md) is about the participants.

## Checks

**The simulation** runs four producers in both protocols through splits and every fault, with the last epoch set to 3. Another test kills, freezes or moves each of three parties after each of 40 steps.
It passed at its first run, and then for 3,000 seeds, which proved little. So eleven safeguards were taken out in turn, with up to 300 seeds each.

| removed | seeds that failed |
| --- | --- |
| an old addition waits for the last markers | 10 of 31 |
| a marker is written only for the open serial | 10 of 25 |
| a timeout raises the epoch | 10 of 48 |
| the rule for a late EndTxn | 10 of 78 |
| a decision waits for the last one's participants | 10 of 100 |
| a grant is void after its `End` | 10 of 115 |
| the rule for a late InitProducerId | 10 of 140 |
| `End` waits until the decision is durable | 7 of 300 |
| a new owner dates what it inherits by its takeover | 4 of 300 |
| a grant waits until the participant is durably listed | 1 of 300 |
| a new producer erases the last ending | none; `TransactionCoordinatorTest` asserts it |

The simulation missed librdkafka's pipelining, since its producers were written by the same wrong assumption as the coordinator. Independent testing found that.

**Kafka 4.4** was asked 11 requests from 3 senders in 9 states. The first run differed only in repeats of EndTxn. Three of those differences had no reason, and were removed.
`TransactionScript` lists the rest. Kafka commits the next transaction when an old client's EndTxn arrives late. It also gives an old request that it can't verify either of two errors, by chance.

That comparison once failed on four cores with a load of 166, when a raw transactional batch got `NOT_LEADER_OR_FOLLOWER`. The ring hadn't changed, and a node gave Java's producer the same answer three times in that run.
A participant sends a first write back when its grant takes over 250 ms, and the machine stalled for up to 416 ms. Every client repeats such a write, so the script now does too, twice at most.

**The last epoch.** An id's epoch was raised to 32,700 by fencing it, and Java's producer then made 300 transactions. It went on under a new id, and a committed reader got exactly the 257 that were committed. Nobody made 70,000 real commits.

## Measurements

These are of 96dd54b0, on a virtual machine of 32 cores that ran nothing else. [The comparison](../comparison/README.md#transactions) has the runs beside Kafka: a median of 4.3 to 5.0 ms against 68 to 72 ms.
The guess for Kafka had been about 25 ms. Most of its time is its brokers' backoff, since it takes 13.4 ms with a backoff of 1 ms.

| workload, one run each | transactions | failed | their median | the slowest | plain appends' worst second |
| --- | ---: | ---: | ---: | ---: | ---: |
| `transactions-failover.yaml`: a coordinator is killed behind a gateway | 35,100 | 0 | 9.5 ms | 430 ms, of 1,000 allowed | 317 ms |
| `transactions.yaml`: the hot split with 1,000 producers | 75,889 | 0 | 9.7 ms | 182 ms | **43 ms, of 25 allowed** |

The second run met its other limits, with a split of 0.68 s and a worst wait of 62 ms. Its worst second before the split was already 24.7 ms.
The host withheld 35 s of CPU during that run, against 3.5 s in the other. The lab's generator, which shares its JVM with the producers' 2,000 threads, was itself 8.5 ms late at the 99th percentile.

Two more runs, of 9802c976, compared the lab's collectors. They missed the same limit and no other. No transaction failed in either.

| the lab's collector | CPU that the host withheld | worst second | the generator's lateness, p99 |
| --- | ---: | ---: | ---: |
| G1, which paused for 8 to 23 ms once or twice a second | 8 s | **32.3 ms** | 6.9 ms |
| ZGC | 313 s | **28.2 ms** | 3.0 ms |

So the generator is only a part of the miss. In both runs, appends waited 42 to 50 ms at the new owner about half a second after the cutover, when the generator was on time.

A transactional batch wakes a node that is lingering, and the record of a finished transaction waits for the next change. Neither was timed by itself.

## The stall after the cutover

The guess was cold code, since the warm-up plays no transactions. It was wrong: a log of loaded classes showed one lambda of theirs at the source, and none at the destination.

Half a second after the cutover, a few hundred of the producers have connected to the new owner. Linux doubles a process's table of file descriptors when it is full, and the thread that needs the next one waits meanwhile.
A small program with two threads waited 21, 32, 31, 31 and 34 ms at its 256th to its 4,096th descriptor. The Kafka port accepts on a thread that also carries appends.

| option | outcome |
| --- | --- |
| A thread that only accepts | Not built. New connections would still wait, and after a cutover those are the ones with a backlog. |
| Opening one high descriptor in the launcher | Not built. The lab starts its servers without the launcher. |
| Opening and closing 8,192 files at the start, in the background | Built, as `DescriptorTable`. |

These runs were on 32 idle cores, with the switch on or removed, and the producers still in the lab's JVM, under ZGC. The short ones ended 6 s after the split's command, so their ratios say little. Those marked * sampled every thread, which is a load of its own.

| commit | length | CPU withheld, s | the split's own second, ms | worst second, ms (limit 25) | bystanders' ratio (limit 1.2) | the generator's worst lateness, ms | the stall |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| b5434b01* | short | 4 | 18.0 | 24.2, with a worst wait of **180** | **1.71** | 14 | 50 ms |
| 0e9d3757* | short | 3 | 21.1 | **48.4** | **2.00** | 32 | none |
| 0e9d3757 | whole | 2 | 16.5 | **33.3** | **1.66** | 32 | no sign in its second |
| 0e9d3757* | whole | 26 | 24.1 | **57.1** | **2.00** | 55 | none |
| 0e9d3757 | whole | 45 | 16.5 | **35.1** | **1.49** | 32 | no sign in its second |

The worst seconds now came at any time. Where they were sampled, the generator itself was 19 to 52 ms late, mostly while its collector ran. So neither collector lets it share a JVM with 2,000 threads,
and in 5fd30462 the producers got a process of their own. Their traffic and its check are the same, and the generator's JVM is now the one that it has in `hot-split.yaml`.

The first three runs of that met a host that withheld 796, 395 and 389 s of CPU, at times 18 of the 32 cores. Their worst seconds were **565, 131 and 47.6 ms**, and their ratios 0.24, **1.33 and 2.95**.
They show only that none of 228,000 transactions failed.

One more run, with the later fixes to the bookie and the follower, had 39 s withheld. **Its worst second was 26.4 ms and its ratio 1.275**, so the two that were to follow weren't made. It met every other limit.
The split's own second had 17.9 ms, the worst wait was 34 ms, and none of 76,000 transactions failed. The worst second came 8 s after the split. No threads were sampled, so its cause is unknown. The generator was once 27 ms late.

## Trials as a user

Java's client 3.9.1 and 4.4.0 each ran directly and through a gateway, on 0e9d3757 with three servers, for a minute with five splits. Four writers committed or aborted four records and an offset, and two members of a group copied the records in transactions.
A committed reader checked every record, live and again afterwards, and each writer checked its offset after each transaction.

| trial | result |
| --- | --- |
| A proxy held 420 requests or answers, of six kinds, for longer than the producers' timeout. | All 12,317 transactions were right, and none failed. |
| Each client was a tenant with 200 KB/s and five topics, and two servers were killed in turn. | All 2,713 were right, and none failed. The tenants wrote 198 to 203 KB/s. |
| On 78197fce, all servers were killed four times, and their file system was shut down without writing what was unsynced. | All 10,237 were right, and none failed. |

## Turning them on

They stayed behind a switch for three conditions, and their tests with real processes were skipped for over 400 commits meanwhile. Those tests passed at once when they were run again. In the end correctness decided, and [the missed limits](figures-of-many-commits.md#transactions) were published.

**librdkafka's failures.** `lab/episodes.sh transactions 1 108 rings,hold,split-restart,two-zones,hold` had failed three of its transactions, and had found no wrong data. The guess was that they were the client's own, and harmless.
Scripting them showed that two were the harmless form of [a bug that tears transactions](bugs/aborted-numbers-tear-the-next-transaction.md), on Kafka too. [The third remains](bugs/rdkafka-transactions-fail-under-faults.md).

| that command's run | errors about sequence numbers | logins that were held up or cut, after which librdkafka asks for an abort |
| --- | ---: | ---: |
| before the fix | 1 | 1 |
| after it | 0 | 3 |

So the command still ends with FAILED. The second run also said that a group had copied 8,198 of 7,418 records. The check had stopped reading the original at a transaction that was left to time out, and the same run's read-back had 8,198. It now reads to the end.

**Independent testing** then ran about 36,000 transactions in both protocols and with kafkajs and librdkafka, with 8,000 requests of zombies, 66 faults, 10 full restarts and 520 changes of the ring, while compaction, expiry and deletions ran.
Nothing was lost, torn, unfenced or aborted by a failover. It found that [kafkajs read aborted records](bugs/kafkajs-reads-aborted-records.md), and one of its four runs came after that was fixed. It covered neither TLS, zones, restores nor an upgrade.

**Plain appends** are no slower, as far as three alternated runs can show. These compare the commit that turned transactions on with its parent, on 32 cores that ran nothing else, with
`workloads/extra/measure workloads/hot-split.yaml --set warmup=15s duration=20s at=12s history=1`. That times the switch, and not the transactions' code, which both commits have.

| transactions | CPU withheld, s | median, ms | p99, ms | worst second, ms | servers' cores |
| --- | ---: | ---: | ---: | ---: | ---: |
| off, a8657150 | 503 | 53.8 | 709 | 172 | 6.70 |
| on, 08b3ff91 | 2 | 2.75 | 8.1 | 12.2 | 6.81 |
| off | 4 | 2.77 | 8.4 | 14.0 | 6.51 |
| on | 2 | 2.51 | 7.7 | 9.9 | 6.40 |
| off | 39 | 4.19 | 16.1 | 17.4 | 6.88 |
| on | 126 | 3.44 | 30.2 | 43.0 | 6.79 |

The host disturbed three of them. An append had read the switch only if it named a transactional id, so no difference was expected.

## With everything else

Transactions and the consumer protocol each had a simulation of their own. One seed in 33 of `SimulationTest` now runs both, on the same topics, beside its plain traffic, logins, relief and slow rewrites. The first 310 such seeds found nothing.
