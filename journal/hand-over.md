# The hand-over

## The problem

Splitting a partition of 50,000 topics moves the metadata of about half of them to another node, while they take
22,000 appends a second. There must never be two writers, so at some moment the giver stops and the taker starts.
Whatever has to happen between those two moments, every writer waits for.

## Copy ahead, or seal first

We built both.

- **Copy ahead.** The taker copies while the giver goes on serving, then copies what changed, until little is left.
  Only that remainder crosses during the pause.
- **Seal first.** The cutover is committed at once. The taker has the giver seal, fetches the topics that held requests
  name, serves each as it arrives, and sweeps up the rest in the background. Nothing is copied twice, and there is no
  chase after the writers.

To be fair to the second, it had up to eight batches of demands in flight, a giver that answers without waiting for its
log once the seal is durable, and a sweep that starts with one topic and doubles, so that the seal doesn't wait behind a
large chunk.

They were timed alternately on an idle 32-core machine: 9 nodes, 100,000 topics with one append of history, 50,000
appends/s of which 90% go to the 50,000 hot topics, otherwise as in `hot-split.yaml`. Each run had 12 s of warm-up and
12 s on the clock, with the split at 6 s. **Data was on a RAM disk**, so that the disk's own spikes wouldn't hide the
split's. There were four seeds, listed in order, and every run kept every promise.

| | copy ahead | seal first |
| --- | --- | --- |
| **worst one-second p99, ms** | **18.3, 16.1, 17.7, 12.9** | **35.3, 25.7, 40.7, 50.7** |
| the same before the split, ms | 16.6, 8.5, 10.9, 8.3 | 22.7, 8.9, 8.8, 30.3 |
| worst wait, ms | 40, 25, 35, 22 | 60, 46, 70, 71 |
| from asking for the seal to its answer, ms | 4.7, 4.3, 10.1, 3.9 | 18.0, 17.0, 13.3, 18.9 |
| split, s | 0.65, 0.56, 0.69, 0.57 | 0.61, 0.68, 0.74, 0.89 |
| server cores | 7.5, 7.5, 7.8, 7.5 | 7.7, 7.5, 8.2, 7.9 |

Copying ahead won every pair, by about half in the figure that matters most. We had guessed that sealing first would at
least end the split sooner. It didn't: the sweep must still bring every topic before the giver can let go.

We didn't profile the difference. Two things probably make it. Uneven traffic has a long tail, so until the sweep ends
many requests name a topic that isn't there yet, and each pays a round trip and holds up the answers behind it on its
connection. And this was each process's first split: copying ahead loads and compiles the hand-over's code while nobody
waits for it, whereas sealing first does so inside the pause. Nodes have since learned to rehearse a split as they
start, which might narrow the gap. We haven't timed the two again.

## What sealing first would need to survive a death

Only its fault-free path was built. With a copy ahead, one log is a range's whole truth at every moment: the giver's
until ADOPT, the taker's after. With a seal first, the truth is divided topic by topic until the sweep ends.

- If the **giver** dies, the taker must fill in from the closed log without replacing any topic that it has served.
  Writers of the topics not yet fetched wait for the failover, although their new owner is alive.
- If the **taker** dies, its heir needs both logs: the giver's as a base, overlaid with the taker's topics and
  tombstones. That takes a record that says "this tenure began to serve", kept in checkpoints, so that topics from an
  earlier tenure in the same log aren't taken for new ones. Each further heir that dies adds a layer.
- The point of no return would come before any work is done. A pace, a hold before cutover and an abort would have
  nothing to act on, and a slow taker would be found out only after the seal.

So it would have had to win clearly. It is in commit `bc911d9` and was removed in `09b0332`. To time it again, check
out the first, build, and run `rivals/run.py /dev/shm/run 701 split:usual:5ms split:seal-first:5ms`.

## Where we left the starting design

That had the source stream its topics, keep track of what changed, seal on learning of the cutover, write a SEAL
record, and hold appends before refusing them. These changes were argued, and checked in the
[simulator](simulator.md), not timed against the original.

**The taker pulls, in passes.** The first pass takes everything, and each later one takes what changed since the one
before began. The taker has one chunk at a time in its own log, so a copy can't crowd out its appends, and a lost
message is just a pull to repeat. It is caught up when a pass is shorter than a chunk, or when passes have all but
stopped shrinking because the writers keep up with the copy.

**The giver keeps no state.** A pull names a range and a stamp, and that is all it takes to answer. There is no list of
changed topics to bound, checkpoint or clean up after an abort, and the giver's heir can answer the next pull as well as
the giver could. The whole state of a copy is the taker's `Cursor`, which is in its log, so its heir resumes too.

**Stamps are a logical clock.** "Changed since" has to mean the same after a failover, and a position in a dead node's
log means nothing in its heir's. So every change carries a stamp, and whoever takes a range moves its clock past the
predecessor's.

**The seal comes when the taker asks.** If the giver sealed on learning of the cutover, the pause would last until the
taker had learned of it too, and slow gossip or a stalled coordinator would be part of it. Now the pause begins with a
taker that is ready, and one that dies before asking causes none. One more open pass goes first, since changes pile up
while the cutover is awaited.

**The seal needs no log record.** The giver never forgets it while it lives, and never reads its own log back. After its
death the table already lists the taker later in the lineage, so no heir of the giver is given the range past it. The
last chunk still waits until the giver's log is durable, as every chunk does: otherwise the taker could learn of an
append that an heir never would.

**The giver refuses at once, and the taker holds.** Holding at the giver would put the client's retry after the pause.
A refusal carries the new route, so the retry travels during the pause and is waiting at the taker when it adopts. The
taker holds a request for 250 ms at most. It serves without waiting for ADOPT to be durable, since the appends follow it
in the same log and wait for themselves.

## A pace is not a stall

A split's pace is shared among its children, and a pull brings at least one topic. At one topic a second over 40 children, each
child therefore rested for 40 s between pulls, all at the same time, and the 30 s deadline aborted a healthy split. We could have
lengthened the deadline by the longest rest, but the coordinator would have had to repeat the taker's arithmetic. Instead a copy
reports its rests as progress. A copy whose pull goes unanswered isn't resting, so that split is still aborted (`SlowCopyTest`).

## Clients that came too early

All of that assumes that clients learn of the cutover from the giver's refusal. At 400 nodes, an heir that was a second
behind with its appends then had to give half of them away, and some waited 5.5 s. Its answers were so slow that its clients
had gone looking for a newer ring. They found the cutover, left a giver that was still serving, and waited at the taker
through the last passes, which took 3.8 s. That run had 138,766 refused attempts, where one like it had about 2,600.

| option | verdict |
| --- | --- |
| Skip the last open pass when passes are slow | It saves one pass of two and a half, and the clients still wait for the rest. |
| Have the client stay with an old owner that still answers | It can't tell a slow giver from a dead one, and the table can. |
| **Don't tell a client that only asks, while the only news is an unfinished hand-over from a live giver** | chosen (`Table.hasNewsSince`) |

An eviction, an adoption or any other change of route makes it news again. The price: a client that can't reach a
live giver waits until the adoption is committed, and so through any outage of the coordinator just then. Stock clients, and ours
when they are new, can still come early. That wait has [since been bounded](bugs/kb18-append-waits-for-coordinator.md).

`extra/slow-source.yaml` stages it, by delaying the giver's packets so that appends take about 600 ms anyway. Timed alternately
on an idle 32-core machine, with every promise kept:

| ms | before, `9907928` | after |
| --- | --- | --- |
| worst one-second p99 | 1,450; 1,540; 1,442; 1,073 | 1,319; 909; 692; 832 |
| worst wait | 1,483; 1,581; 1,491; 1,204 | 1,425; 1,212; 840; 922 |
| from asking for the seal until adopting | 358; 438; 355; 356 | 861; 541; 405; 363 |

The last row got worse, presumably because the giver now has appends to finish when the seal comes. The change hasn't been run
at 400 nodes.
