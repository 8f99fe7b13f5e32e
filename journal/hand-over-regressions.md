# Two regressions of the hand-over

[Serving before rewriting](serve-before-rewriting.md) and [its tuning](shorter-hand-overs.md) left two figures worse than at dd0c27e: the worst second of `hot-split`, and the pause of `big-split`.
This page has their causes, as far as we found them. **No change on it was timed by itself on an idle machine.**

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
