# Restarting quickly

## The question for several machines

At full size, half of the nodes served again 22 s after a full restart, and the machines were busy throughout. How much of that comes from the compilers, from clients that knock before anything is served, and from repair?
It depends on eight cold JVMs and a thousand writers' connections sharing eight cores, so an eighth of Kestrel's machines should answer it: six of 8 cores, and four of 4 for the load.

## What was tried

`workloads/extra/restart-48.yaml` gives each of 48 nodes Kestrel's topics, appends and writers. The runs followed each other on the same machines, with f905b61 and the new hand-over switched on, and each kept every promise.
The hosts withheld 2 to 5 of the 68 cores. The processes were down for 2 s. "Shut" means the three changes under [what ships](#what-ships), which weren't timed apart.

| compilers | shut | half and 90% serve after, s | the longest wait, s |
| --- | --- | --- | ---: |
| as shipped: four threads at nice 10 | no | 15.0 and 22.1; 13.9 and 18.0 | **52.7; 53.5** |
| the same | yes | 10.8 and 15.5 | 41.2 |
| at the usual priority | no | 15.8 and 17.7 | 42.2 |
| that, with the optimising one's thresholds twelve times as high | no | 13.3 and 15.2 | 24.0 |
| **the usual priority, two threads, and profiling put off** | **yes** | 11.6 and 12.8; 8.7 and 11.7 | **30.8; 28.6** |
| that, with thresholds four times as high | yes | 8.6 and 9.8 | 27.9 |
| that, without the thresholds, and with the optimising one alone at nice 19 | no | 13.6 and 16.6 | 28.4 |
| the same | yes | 9.3 and 11.7; 8.6 and 15.8 | 25.4; 36.2 |
| no optimising compiler at all | no | 10.3 and 12.4 | 23.9 |

In the second of each pair with a shut port, and with the fourfold thresholds, the port opened when the node served. In the others it opened when the partitions had been passed back, and the clients then slowed the replay.

**The low priority was the largest cause.** It applies to the quick compiler too. The compilers ran on 8 cores and waited for 110, so the backlog was worked off by the interpreter. It had been chosen for a split on a busy machine, and stays for nodes that have cores to themselves.

Two guesses were wrong. Lowering only the optimising compiler was expected to be best, and it gained nothing that these runs can show, so we spared ourselves the native call. And we had taken the port's 46 to 81 cores for waste, but part of that
is the warming of code that must happen anyway. Higher thresholds and no optimising compiler restart best, but they would leave a split's destination, or every node for good, on slower code.

## What ships

- `conf/one-core.options` has the compilers' new settings.
- A restarted node's port stays shut until it serves (`Opening`). A socket that listens and doesn't accept would be cheaper for clients, but their requests would grow old in the kernel, and some are harmful when late.
- Its first ledger goes to nodes that are known to be back. Before, half of the logs had to roll again at once.
- Repair waits for the failovers, for 30 s at most. At full size it had made 6,000 writes to the store in the 20 s in which they were committed.

## What is in the way of 15 s

A JVM takes 5 to 6 s to start when eight share the machine, and half of the nodes serve after 9. The backlog then drains at only two to three times the usual rate, since the code is cold and each node has a thousand connections to accept.
Even without the optimising compiler the longest wait was 24 s. One node to a machine would do an eighth of that work.

## Fewer owners

These ran once each on another six machines, of which the hosts withheld 9 to 12 cores, two machines losing 30 to 40%. The first two are 3585f3f. Each kept every promise.

| `restart-48.yaml` | the last partition is adopted after, s | the longest wait, s | `recovery_s` | the servers' cores | of those, the compilers' |
| --- | ---: | ---: | ---: | ---: | ---: |
| 48 nodes | 16.3 | 30.3 | 36.7 | 30.2 | 10.2 |
| **the same load on 6 nodes** | 7.3 | 9.7 | **7.9** | 11.4 | 3.4 |
| 48 nodes, with the ring dealt out to 6 | 14.5 | 27.8 | 32.7 | 25.4 | 8.9 |

**One process to a machine meets the target, and idle processes spoil that.** We had expected the third run to lie near the second. But 24 s after its start, a node that owned nothing had used 10 s of CPU, half of it in the compilers.
Each rehearses a split once its machine has been idle for a second, and in a full restart that second comes just before the backlog. So the rehearsal now waits for 40 s if others restart too (`Opening.hush`).
The third run also made 214 moves, since among six machines the slow ones are emptied within seconds. Its placement is kept as `patches/reserves-by-retiring.patch`.

## A cache of classes

One node was started again and again beside an idle store, on a busy machine, with Java 17 and `one-core.options`. By the time it had joined and idled for 20 s, it had used 3.4, 4.1 and 4.0 s of user time.
With an archive of the 5,351 classes that it loads, that was 2.5 and 2.7 s. The archive has 49 MB, and takes 7 s to write.

**It doesn't ship.** It would save a little over a second of about 30. Java 17 can't make the archive by itself, so the launcher would need a list of classes, a writable folder and a step after each upgrade.
Touching the heap beforehand took 0.2 s of system time in some of those starts, and 2.4 to 3.3 s in others, when the host had to supply the pages.

## The check of the store

A starting node asks the store about the newest ledger of each writer on its disk, and used to read that writer's whole chain for it. [By arithmetic](bugs/older-store-passes-weaker-checks.md) that is 43 GB among 1,000 nodes with a month's records.

| option | why not |
| --- | --- |
| pipelining the reads | The bytes stay the same. |
| an entry for each writer, replaced whenever a ledger joins | Every roll would write twice more, and entries that a crash leaves would need sweeping. |
| the node remembers what it has checked | It would have to know that a mark of the table came after the ledger's joining, and a bookie sees no order between those. |

**Nearly all of those ledgers are days old,** so an old summary answers for them. From level 9 on, the first live node writes one every hour (`LedgerRegister`), and a starting node reads only the chains of ledgers that are newer.
The register can only say yes. It must never say so of a ledger that the store has lost, although the store may go back between any two calls. So it lists only what was read both before and after a write of its own.

`LedgerRegisterTest` gives 1,000 writers 200 ledgers each, and a node then reads under a hundredth of the bytes. It also takes the store back before each call of a renewal.
**That is a count against a store in memory. `thousand-light` has never run with a month's chains.**
