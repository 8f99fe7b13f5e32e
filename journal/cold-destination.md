# A cutover on machines with no core to spare

## The problem

With [relays](relays.md), the hot topics at 400 nodes waited no longer than the others, except in one second. The cutover's own second had a
p99 of 199 and 266 ms, against a limit of 100. In that second a node that has been nearly idle takes over 22,000 appends a second, and a
thousand clients change their ring.

A full-size run is expensive, so we used a model with the same hot partition: 104 nodes on 13 VMs of 8 cores, 4,096 partitions, 770 producers on
7 VMs of 4 cores, and 110,000 appends a second, of which 45,000 were hot. Every run below kept every promise. The hosts took up to 3.6 of
a VM's 8 cores, and each set of machines differed, so only runs within one set can be compared.

## What we found

We traced the destination's threads, and each hot append's attempts at the client. There were five causes.

1. **The destination's threads waited for a core.** In a smaller model they were runnable for 966 ms and ran for 287. The coordinator chose the node with
   the fewest appends, but relaying, storing other nodes' logs and the host's own use aren't appends. Heartbeats now carry the
   machine's CPU use (`MachineCpu`), and a hot child goes to the idlest machine.
2. **The log's tail touched fresh memory.** Page faults were 28% of the node thread's time, and stopped it for 22 to 38 ms four times a second.
   `ReservedMemory` takes that memory at the start. The faults fell from 4,122 to 15.
3. **The optimising compiler took the spare cores.** It still used 0.55 cores for each node 40 s into a load. With less inlining it used 0.11, and we
   saw no more CPU for each packet.
4. **Every client walked all 4,096 routes twice** for each new ring, which took about 2 ms. The lab runs dozens of clients on a thread, so the last
   of them waited for all the others. `Ring.routesSince` now gives only what changed. A real client with a thread of its own gains only those 2 ms.
5. **The destination could name twelve different relays.** It ranks relays by the range that its heat is in, and its own few appends outvoted the
   first relayed ones. All clients then had to connect again.

A relay also waits longer between messages, up to 10 ms, while an owner has several unanswered. That took the owner's receiving thread from 0.23
cores to 0.14.

## Measured

Each figure is one run's worst one-second p99 from the command on, in ms. Runs in a row shared their machines, and are in the order run.

| set | before | with 1 and 2 | and the relays' gap | all but 3 | all |
| --- | ---: | ---: | ---: | ---: | ---: |
| A | 207, 246 | 208 | 186 | | |
| B | | | | 224 | 128 |
| C | | | | 109 (second run) | 125 (first), 79 (third) |

The compiler's options made no clear difference to the worst second in set C. They did to CPU: the servers used 31.8, 30.7 and 31.4 cores with them, and
40.6 and 37.8 without. The runs with them also had the compiler at a low priority. They ship as `conf/one-core.options`, together with the collector's
settings that the lab used to keep to itself. Causes 1 and 2 are removed according to the traces, but set A shows no gain from them alone.

The same model with `kestrel-surge.yaml`'s doubling of the hot load and its three-way split was run once. Its worst second was 142 ms, the split took
0.86 s, and its pause was 18 ms.

### At full size

`kestrel.yaml` ran once, unchanged, at `973fbee`, on 50 server VMs of 8 cores and 37 load VMs of 4, with `one-core.options` and `log.linger=20ms`. It kept every promise,
all 58,036,001 appends were read back, and no node was evicted.

| | limit | measured |
| --- | ---: | ---: |
| worst one-second p99, ms | 100 | **210** |
| the same before the split | | 268 |
| the cutover's own second, on the hot topics and on the others | | 80 and 78 |
| the median second's p99 on the hot topics, before and after | | 111 and 75 |
| the same on the other topics | | 74 and 73 |
| worst wait, ms | 1,000 | 385 |
| split, s, and its pause, ms | 5 s | 0.99 and 20 |
| largest child's share | 0.6 | 0.502 |
| other topics' p99, after over before | 1.2 | 0.98 |
| server cores | | 90 |

The cutover's second is no longer the worst, but **the limit is still missed**. Six seconds were over 100 ms, all 5 s or more after the split. In the worst three, about 23 s
after it, the host was taking 2.9 to 3.6 of the destination machine's 8 cores. The other three are unexplained. [The earlier runs](runs-at-scale.md#this-version) were on other
machines, and used 95 and 98 cores. The bare replicating server that gives a floor wasn't run on this set, and neither were `kestrel-surge.yaml`, the fault workloads or `kestrel-1000.yaml`.

## Options that lost

In a model of seven saturated machines, the default compilers had a worst second of 1,286 ms, and the first compiler alone had 356. We didn't ship that,
since it leaves a hot owner without optimised code for good. The JVM's default trap limits had 1,573. Less inlining alone had 1,303 and 1,270, so it
doesn't rescue a machine that is already full.

## Wrong guesses

- That the destination ran interpreted code. The rehearsal at the start had compiled it; the thread just didn't get a core.
- That curing the destination would cure the second. It moved the wait to the clients' ring change.

## What is left

An append that meets the cutover makes two round trips through its relay, one refused and one stored. So that second can't be much better than twice a
typical one, and on these machines a typical second's p99 is 30 to 70 ms.

**A frozen hot machine is still far from its goal of 1.5 s.** In one run of the model, the heir served the partition 0.82 s after the freeze, but
the worst second was 3.1 s and the worst wait 5.2 s. The heir acknowledged only 21,000 appends in its first second. All 770 clients open a second
connection for their scout, and then need two or three more round trips of 300 to 900 ms before their backlog of about 70 topics is through. Letting so small a
backlog go with the scout looked like the cure. [It wasn't the main cause](hot-machine-loss.md).
