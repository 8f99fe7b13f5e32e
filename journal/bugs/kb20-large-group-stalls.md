# A very large group that is connected directly stalls after a split

Status: fixed. A pause of two to three seconds is left.

The authors saw it [once](../consumer-groups.md#on-an-idle-machine): 100 members on 40,000 topics got some records 50 s late. Every record came, and the group didn't rebalance.

**Cause.** After a change of owner every member asks for the metadata of all the group's topics, and each topic is looked up at its owner for each member. That is four million lookups.

**Fix.** An answer must be newer than its request, so lookups can't be cached. But requests with the same lookups now share a question that hasn't left yet (`OwnerQuestions`).
A wide request's topics are sorted by hash, so all members cut the same questions, and an owner's queue holds each only once, however many members wait.
Java's consumer may create topics, so its lookups ask for tickets. Those are shared too, but if a topic is missing, each asker gets a ticket of its own.

**Rejected.** One round for the union of all waiting requests would share more, but a request about a healthy owner's topics would then wait for a dead owner's.

**What it costs.** A question about at most 16 topics waits for up to 5 ms if an equal one is on its way.

**Tests.** `TopicDirectoryTest.manyClientsThatAsk…` failed before the fix. In `WideQuestionsTest`, 100 members ask about 10,000 topics each, in orders of their own, and the owner is asked about
fewer than 100,000 instead of a million. Two more cases show that no answer is older than its request, and that no ticket is shared.

**Second cause.** Readers still waited 17 s after that fix. The owners' work was shared, but the node that was asked still parsed, tracked and encoded each member's 40,000 topics by itself.
With over half of its heap in use it also admitted such requests at intervals, of a third of a second or more.

**Second fix.** Wide requests with the same bytes, version and token now share one parse, one lookup and one encoded answer (`SharedRounds`). Those that come during a round share the next, so no answer is older than its request.
Only a round's parse is paced, or the requests would never meet. `EqualRequestsIT` and `SharedRoundsTest` check that answers are fresh.

`workloads/extra/MetadataStorm.java` times the nodes' part alone, in three waves of 100 requests. These ran once each, on a badly overloaded machine:

| build | asked | seconds until all were answered | seconds of the nodes' CPU |
| --- | --- | --- | --- |
| 5ad369d | three nodes | 9.3, 8.0, 9.8 | 53, 47, 39 |
| shared rounds | three nodes | 5.2, 3.0, 2.2 | 23, 12, 10 |
| shared rounds | one node | 2.6, 1.8, 1.7 | 13, 5.6, 5.7 |
| and paced at the parse | one node | 3.3, 2.2, 1.9 | 11, 5.7, 5.2 |
| shared rounds | one node with a heap of 700 MB | 6.7, 3.7, 4.9 | 20, 9.3, 13 |
| and paced at the parse | the same | 3.7, 2.6, 2.6 | 12, 6.1, 5.7 |

**The lab's own part.** All hundred members live in one JVM, and each refresh replaces gigabytes of their metadata. With G1 that JVM was paused for about half of the time, so `./cleave` now gives such a workload ZGC.

With the shared rounds, readers still waited 34 s on a busy machine, and with both fixes 57 s on a crowded one. In that run the servers used 2.9 cores. The lab's JVM had filled its 31 GB, since ZGC had two threads
and a soft limit below the members' metadata. It now has twelve, and its whole heap from the start.

**Third cause.** A profile of twenty members showed each of them asking for its metadata two or three times. A member repeats its refused fetch until the metadata has come, and the refusal that is under way then makes it ask again.

**Third fix.** A refused fetch names the new owner (KIP-951), so the member stops asking the old one and reads on. It still refreshes once, as it would with Kafka. `WireIT.aRefusedFetchNamesTheNewOwner` checks the answer.
Holding repeated refusals back instead would have delayed every small consumer whose metadata was stale.

**On an idle machine.** With that fix and the lab's new collector, which weren't timed apart, `large-group.yaml` ran once at `8507bddb`. Readers' worst one-second p99 was 4.1 s after the split and 5.7 s after the kill, and 10 to 15 ms otherwise.

**On several machines.** One machine can't say how much of that comes from a hundred members sharing a JVM. `workloads/extra/GroupMembers.java` spreads them over machines.
In one run, 25 virtual machines of 4 cores had four members each, beside six nodes on machines of their own. The lab played the workload without its own group, and with a longer warm-up.
**The longest delay of any record was 2.7 s after the split and 2.3 s after the kill**, and the group didn't rebalance. Each member spent about 0.75 s of CPU on each change. The rest is probably a fetch that waits
behind the member's Metadata request on one connection, since answers must come in order.

**Beside Kafka.** Java's consumer asks about all of its topics after any refused fetch, even one that names the new owner, so a server can't spare it that. We sent those requests, each about 40,000 topics, to one of three servers.
The machine was shared, and the waves ran in this order:

| requests at once | Kafka 4.4, seconds until all were answered | Cleave at `09a5a8a3` |
| --- | --- | --- |
| 17, which is one node's share among six | 1.38, 0.63, 0.58 | 1.10, 0.59, 0.56 |
| 1 | 0.22 | 0.25 |
| 100 | 3.0, 3.1, 3.6 | 1.8, 2.6, 1.7 |

So Kafka answers them no sooner. A profile of the nodes showed no single cost whose removal would shorten the pause by much. We haven't run the whole group through a change of leader on Kafka, so this isn't listed among the clients' faults.

Known issue: a directly connected group with around a hundred members and tens of thousands of topics reads two to three seconds late after a split or a failover.
