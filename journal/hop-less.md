# A hop less for hot appends

## The problem

At full size a typical hot append took 37 ms where a bare round trip took 6 to 7, and an ordinary second's p99 was 70 to 90 ms. That left no room for a split's second under 100 ms.
The limit is two round trips. Hot appends made three, because of [the relay](relays.md), and waited in three queues on the way. Each of the twelve relays was also one more machine that could turn slow.

## Relays

| option | verdict |
| --- | --- |
| use relays only when the owner's CPU is short | What runs out on these machines is packets, in a tunnel's thread that the process can't see. An owner that waited for that to show would be behind by then. Not built |
| raise `relay.above` | Not enough by itself, since no such machine takes 45,000 a second. It has been raised to 25,000, after [the runs below](#at-full-size). |
| **relays at once, and a split if they are still there after 5 s** | Chosen (`RelayedOwners`). Relays answer a surge within 50 ms and change no owner. The split removes their cost. |

The pieces aim at 65% of `relay.above`, counted in batches, since those are what the owner counts. Each needs a machine of its own with a node that would stay under 75%, where relays are dismissed.
Without that many machines nothing is split, since pieces that still need relays only add owners. Pieces are merged again below 50%. Kestrel's hot range becomes three or four pieces, or eight with the old limit.

Three rules had assumed few pieces.

- A partition needed 1% of the cluster's load to be moved off a slow machine, and half of such a piece has 0.9%. The pieces of a seeded range now count together.
- A move avoided only its source's machine, so all pieces would have gathered on the quietest one. A machine that has such a load now counts as taken.
- After a stall of 300 ms, a piece's burst would have turned relays on, and a thousand clients would have connected to them. `RateThreshold` now excuses what only makes up for a stall.

## Leaving before a machine is slow

With eight pieces, one machine that turns slow still decides a second's p99, and the move off it comes a second late. But the recordings show that hosts mostly take cores away over several seconds.
We replayed them in a script that holds nine of the 50 machines, leaves any that has lost 2.5 cores, and knows the lost cores exactly.

| seconds in which a held machine had lost over 2 cores, and the moves, in the two recordings | ranked by the last 60 s | 20 s | 5 s |
| --- | --- | --- | --- |
| leaving only slow ones | 14% (6), 26% (5) | 10% (5), 24% (5) | 11% (5), 28% (6) |
| also the worst, if a free one has lost a core less | 14% (6), 26% (5) | 7% (5), 19% (6) | **3% (6), 11% (13)** |
| the same, for 0.3 cores | 12% (6), 28% (9) | 4% (9), 13% (16) | 2% (27), 4% (32) |

So the gain needs a short memory, where our ranking had only 20 s. `NoisyOwners` moves a hot partition if its machine's last 4 s were worse than the median machine's, and a free one is quieter by about what one lost core causes.
With the real coordinator among scripted nodes (`NoisyOwnersTest`), that share fell from 22% to 5% and from 36% to 18%, and the seconds with over 2.5 lost cores from 9 to 2 and from 17 to 5. The changes were 6 and 10, against 6 and 7.
These are the recordings that the rule was made for, and the model's waits follow the lost cores exactly. A partition may cause the noise itself, so its rest between two such moves doubles, and the rule needs twelve machines.

## Waits in a row

**The client.** It left a gap between two direct requests, of twice what a round trip took beyond 10 ms. That protects an heir from a thousand clients. But where a healthy round trip takes 20 ms, it added up to 20 ms for every busy writer,
which would have been most of what the relay's hop cost. Now up to 20 ms are excused if the quickest round trip explains them, and the gap shrinks with the appends in a request, as a log's does.

**The log.** With three writes unanswered, a fourth waited for the first. So the appends that met a slow round trip waited for another whole write after it. Further writes now follow after gaps of half the time since the oldest, up to eight.
With steady delays that still settles at three or four.

## At full size

`kestrel.yaml` ran twice with these changes, on one calm set of machines, and kept every promise. The runs differ in two things at once, so neither gain is known by itself.

| | eight owners to a machine, `relay.above=10000` | one owner to a machine, 25,000 |
| --- | ---: | ---: |
| the hot range's pieces | 8 | 4, and later 7 |
| worst second's p99 in the window, ms | 272 | **52** |
| a typical hot append, ms | about 15 | 11 |

In the first, the bad seconds were those in which a piece's machine turned slow. So few large pieces are better than many.

## On one machine

`noisy-hosts.yaml` with `relay.above=10000` ran once on each commit, on an idle machine of 32 cores. The worst second was 807 ms on 3585f3f and 69 here, the typical wait 16.8 and 7.9, and the moves 78 and 28.
The host withheld four times as much CPU in the old run, so that proves little. Without relays the new commit had 94 ms, and 647 in a second before the window.

## A climb that follows another

In `unasked` the heat leaves one range at the moment at which it begins to climb in another. Reading the rules against that showed four reasons for a late or narrow second split. `SheddingTest` has the case.

| what was wrong | now |
| --- | --- |
| A climb was looked for in the node's sum, which falls while its piece of the old heat cools. | Each partition whose load has doubled is watched too. |
| Nodes report a rise at once, but a fall only in their next report or two. So the new owner didn't stand out, and all loads seemed to have risen, which asks for 2 to 3 s of proof. | A climb that would fill its node needs no proof while few nodes climb and most have CPU left. |
| For the same reason no node seemed to have room. | The CPU in use, which each heartbeat has, counts too. |
| Children were placed by their present load, so in one run two of seven went to the same node, which had 112,000 appends a second 5 s later. | The policy's children go to different nodes while there are any. |
