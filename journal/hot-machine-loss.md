# Losing the hot machine under a thousand clients

## The problem

On one machine a frozen hot owner costs its writers 0.4 s. Among hundreds of nodes and clients it [cost 2.7 to 5.2 s](cold-destination.md#what-is-left), against a goal of 1.5. The difference comes from 770 clients
returning to a node with about one core, which one machine can't show.

## Measured

`workloads/extra/hot-machine-loss.yaml` has Kestrel's hot partition, 104 nodes on 13 virtual machines of 8 cores, and 770 producers on 7 of 4 cores. The hot owner's machine freezes in mid-copy. Each column is one run on a fresh set of
machines, so small differences mean nothing. All kept every promise, and read back 11,500,001 appends.

| | a4b283c4 | 4a5f2d1d | 7a86ff0c |
| --- | --- | --- | --- |
| what was new | an earlier search for the ring; 64 scouts | no walk of the ring for silent nodes | 16 scouts |
| machines for the store and the coordinators | 1 of 4 cores, of which its host took 40% | 3 of 4 cores | 3 of 8 cores |
| `node.timeout`, s | 2.8 | 2.8 | 1 |
| the hot node is evicted, s after the freeze | 0.83 | 0.68 | 0.22 |
| its heir is named | 1.71 | 0.82 | 0.33 |
| the hot partition's adoption is durable | 2.16 | 1.29 | 1.29 |
| **longest wait** | **4.59** | **2.67** | **2.25** |

**The goal is missed.**

## What was changed

- **Each client walked all 4,096 routes, 20 times a second, for every frozen node.** It asked whether that node still owned anything. The walk ended early until heirs were named, and then went on for as long as the old connections lasted.
  The lab runs 110 clients on a thread, and that thread's CPU doubled for four seconds. The ring now remembers its owners. The time from the adoption to the longest wait's end fell from 2.4 s to 1.4.
- **A client looks for a new ring after 150 ms of silence.** It used to wait for 300, and by then a hot node's heir has been named. This wasn't timed by itself.
- **Sixteen topics go to an heir first.** One alone wastes a round trip. With 64, the last client's oldest append queued behind 49,000 others. That same time was 1.4 s with 64 and 1.0 s with 16.

## Wrong guesses

- That the clients' round trips were slow because the heir was. Their own thread was busy.
- That the lease holder's own pauses had stretched the adaptive timeout. In fact the lab gives a machine with fewer cores than a host has nodes the longer `node.timeout` of a crowded cluster, even if it runs no node. The change that this guess
  led to (dda442b2) caused false suspicions among 1,000 scripted nodes, and was taken out again.

## What is left

In the last run the heir had replayed the log 0.42 s after the freeze, and then took 0.87 s to write 54,000 topics into its own. Its thread queued for a core three times as long as it ran, while the compilers of all JVMs there were at work.
A follower that had those topics staged in its log already would save most of that. It needs a record of what each replayed entry changes, and checkpoints that know of such a stage. It wasn't built.

The machine's eight nodes also passed on in seven commits, and every client applied each ring.
