# Two regressions of the hand-over

[Serving before rewriting](serve-before-rewriting.md) and [its tuning](shorter-hand-overs.md) left two figures worse than at dd0c27e: the worst second of `hot-split`, and the pause of `big-split`.
The second is gone, and the first isn't. This page has their causes, as far as we found them. **No change on it was timed by itself on an idle machine.**

## The worst second of `hot-split`

It was 15 to 19 ms against 9, with 7.5 cores against 7.0. We suspected the followers, so 80a350a got [three switches](patches/hot-split-switches.patch), and ran with each in turn on an idle 32-core machine.
The runs were cut to 18 s, with the split at 12 s. The worst second was always the split's own.

| two runs each | worst second, ms | before the split, ms | pause, ms | servers' cores |
| --- | --- | --- | --- | --- |
| as it was | 20.1, 19.1 | 14.2, 9.4 | 10.9, 14.7 | 7.35, 7.55 |
| no followers | 22.0, 26.2 | 8.4, 9.2 | 6.3, 7.3 | 6.49, 6.43 |
| followers, but the child is pulled | 20.4, 20.7 | 8.9, 9.0 | 7.9, 8.5 | 6.78, 7.34 |
| the rewrite is put off | 18.0, 14.1 | 9.3, 8.9 | 7.5, 9.9 | 7.14, 7.17 |

One run of dd0c27e had 31 ms and 6.5 cores, but its host withheld 71 core-seconds, against 1 to 10 in the others.

**The followers were a wrong guess for the worst second.** They do explain the cores: their own threads take 0.26, and the whole difference is about one core. They stay, because a failover's wait would otherwise grow with the topics.

The waits around the cutover had the shape of two or three single stalls of 15 to 45 ms, at the source and at the destination. A profile and a log of loaded classes showed two causes.

| cause | change | gain by itself |
| --- | --- | --- |
| A node with few topics keeps them as objects, and listed them all for packing later. Every cut and paste went through that list, in code that runs too seldom to be compiled. A source cuts once for each gap between its partitions, and a destination cuts twice and pastes once inside the pause. | Topics that are put off are only marked in their slots, and are searched for once packing begins (`PackingQueue`). | With 50,000 topics in a new JVM, three runs each way: the source's eleven cuts took 5.6 to 5.9 ms of CPU and now take 0.7 to 1.0. The destination's took 4.3 to 6.2, and now 1.0 to 1.6. |
| At the intent, each of the source's four port threads linked the same lambda to name the destination. | It is a loop. | Not timed. The four classes were loaded over 10 ms, on a crowded machine. |

An heir also cuts and pastes once for each partition. That may be why a follower took longer to serve 54,000 topics than 500,000, which are packed.

Putting the rewrite off seems to gain 2 to 5 ms, but [an earlier trial](shorter-hand-overs.md#the-second-of-a-hot-split) showed nothing, and the split then takes a second longer. It doesn't ship.

## The pause of `big-split`

These are three alternated runs on an idle 32-core machine.

| | dd0c27e | 8153392 | target |
| --- | --- | --- | ---: |
| worst second, ms | 20,578; 17,302; 15,008 | 2,834; 2,343; 2,621 | 300 |
| the split, s | 16.9; 15.3; 13.9 | 6.52; 5.08; 7.14 | 3 |
| the pause, ms | 34; 75; 43 | **1,492; 701; 684** | |
| splits done | | 5; 4; 7 | |

Those runs left no logs. So three more were made with [a line for every pass, read and seal](patches/hand-over-trace.patch), cut to 20 s, on a machine that was crowded with other work.
Their worst seconds were 1,130, 524 and 1,696 ms, and their longest splits took 2.3, 1.7 and 2.4 s. The two longest pauses, with those during the writing of the history, were both followers'.

| the child came by | what the traces showed | pause, ms |
| --- | --- | --- |
| pulls | The first pass took 0.2 to 2.5 s. Later ones mostly had a third as many topics or fewer, until one took 20 to 150 ms. | 25 to 215 |
| a follower that kept up | Its reads shrank to under 50 ms within half a second. | 25 to 65 |
| a follower whose own node was also pulling another range | Its last reads were short, but its thread was slow to take them. | 261 |
| a follower that only just kept level | Its reads took 300 to 700 ms each. It counted as caught up all the same, which the rule allowed after 2 s of such reads. Writers waited for the rest of one read and for a further one. | **643** |

A follower replays every append of the whole log, at 3.4 µs each, with whatever its own writers leave of its core. A pass brings each changed topic of one child once. So passes shrink where reads don't.

**Such a replay no longer counts until pulls have had their chance.** They begin after half a second of long reads, and get 2 s and a further second for every 50,000 topics. After that the replay counts as before, so a source that answers no pull holds nothing up.

In the simulator, with reads that are 120 ms slower, the pause was 142 ms and is now under 120. One lab run had the change, with half as much load again, on a machine with eight times as many runnable threads as cores.
There one lagging follower was overtaken by pulls, and paused for 56 ms. Another's pull didn't end in time, and it paused for about a second, as it would have before.
We take this for the cause of the idle machine's pauses, but haven't shown that.

| weighed | why not |
| --- | --- |
| Never using a follower whose last read was long. | Two followers in these traces began with reads of 154 and 311 ms, and still caught up within half a second, without any work for the source. |
| Asking for the seal only after a short read. | Writers who have the new ring wait at the destination anyway, so that would only shorten the figure. |

## Seen, and left as it is

- In one run, three pulls each had the log replayed beside them from nothing, for 23 to 70 MB and to no use. [More patient pulls](shorter-hand-overs.md#did-pulling-make-big-split-worse) had shown no gain.
- In two of the three runs the policy merged parts of the hot partition again a few seconds before the burst, since they had been cold for 15 s. In one of them it had also moved two parts onto one node.
- A replay whose reads begin to fail counts as caught up for another second. If the cutover falls in that second, a large range waits 2 s before it is pulled.

## Where they ended

62df292 alternated with dd0c27e on an idle 32-core machine, and every run kept every promise. That build also gives a node with one core [other JVM options](../release/conf/one-core.options), which probably explains much of `big-split`'s gain.

| | dd0c27e | 62df292 | target |
| --- | --- | --- | ---: |
| `hot-split`: worst second, ms | 15; 11.6; 21 | **18.7; 13.9; 18.6** | 6 |
| its pause, ms | 2.7; 3.3; 3.2 | 7.5; 8.7; 10.1 | |
| its cores | 6.06; 5.78; 5.98 | 6.15; 6.49; 6.47 | |
| `big-split`: worst second, ms | 13,959; 16,908; 16,122 | **561; 533; 317** | 300 |
| the split, s | 13.6; 14.9; 14.5 | 1.56; 1.76; 1.22 | 3 |
| its pause, ms | 92; 97; 51 | 70; 65; 48 | |

`big-split`'s long pauses are gone. The policy has divided its partition by then, so the operator's split moves about 188,000 topics and not 700,000.

**`hot-split` shows no gain from the cheaper cuts.** Its worst second now lies within dd0c27e's range, but only because that was worse in these runs than its earlier 9 ms. Its pause is still three times as long, and it uses 0.1 to 0.7 more cores.

## What stands in the way

| missed target | the measurement |
| --- | --- |
| `hot-split`, 6 ms | Even the seconds before the split have 5.4 to 14 ms, in the eight runs above. In the split's own, appends that a source refused were stored 11 to 33 ms after they were first sent. The stalls around the cutover are only partly explained. |
| `big-split`, 300 ms | In the first traced run the four cores were nearly full, at about 3.5, and the worst seconds were those in which pulls ran. Its slowest 1% waited 940 ms, of which 695 were in the client or in sockets that nobody read, and 20 in the log. That machine was crowded, and the final build wasn't traced. |
| `big-overload`, 500 ms | [Four cores stored about 245,000 appends a second](shorter-hand-overs.md#what-stands-in-the-way), and the burst brings 330,000. One shortened run with the other JVM options had 3,342 ms. |
| `quick-failover`, 300 ms | [The 387 ms](shorter-hand-overs.md#measured) were 217 until the eviction, 65 until the heirs were named, 15 until they served, and 96 for the backlog. The cheaper cuts can save only a part of the 15. |
| `large-nodes`, 300 ms after a kill | The eviction alone came after 286 of the 410 ms, since the kernel frees a process's memory before it closes its sockets. |
| 0.8 s among 400 nodes | [The eviction took 0.5 s, and the heirs' commit came 0.4 s later](shorter-hand-overs.md#measured). |

The last three rows are from earlier builds. Growth with ten times the topics still hasn't been timed.

## Checks of the final code

These ran on the product's code of 62df292. Each of `SimulationTest`'s four kinds of run passed the 1,000 new seeds from 72,000,000 on:

    mvn -pl core -am test -Dtest=SimulationTest -Dsim.first=72000000 -Dsim.seeds=1000

They also passed the 1,000 from 74,000,000 on with 730f469, which differs in a rule of placement and in one message of transactions.

For 62df292 we then counted, in the ordinary and the slowly rewriting runs of its seeds, the kills and crashes that were aimed at each step.

| step | kills | step | kills | step | kills |
| --- | ---: | --- | ---: | --- | ---: |
| the intent | 144 | the cutover | 236 | rewriting | 31 |
| a copy is asked for | 174 | the seal is asked for | 375 | continued again | 175 |
| a chunk is sent | 122 | sealed | 328 | adopted | 697 |
| progress is recorded | 535 | the last chunk is sent | 128 | done | 150 |
| caught up | 458 | serving | 1,154 | aborted | 100 |

None was aimed at the fencing of a source that doesn't seal, which only 31 of the ordinary seeds reach. So another 1,000 seeds, from 73,000,000 on, had a kill aimed at it whenever a further fault was allowed. They made 14 such kills, and passed.

`server/planted-bugs/run.sh` found all thirteen bugs of the hand-over and the close that it was given.

| planted | first failing seed |
| --- | --- |
| `tail-is-not-read`, `sealed-before-durable`, `last-pass-does-not-seal`, `pass-begins-too-late`, `adopted-before-rewritten` | 0, 1, 1, 1, 7 |
| `continuations-are-ignored`, `earlier-holders-not-asked`, `first-chunk-ends-the-seal`, `only-the-newest-continuation` | 31, 34, 39, 77 |
| `no-write-back`, `one-denial-ends-a-log`, `chain-not-marked`, `no-fence` | 11, 11, 13, 13 |

`GentleCopyTest` replaces the old check of the copy's pace. Four of its five cases fail if pulls ignore their pace and ask for four times as many chunks at once.
A pull without a pace is bounded only in how much it asks for at a time, so unlike dd0c27e's copy it doesn't slow down for a busy source.
