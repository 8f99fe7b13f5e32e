# One measure of load

## The problem

Only appends were counted. With eight topics of 100 KB records among 200 small ones, a split left one child 99.4% of the bytes, and `busiest` preferred a partition
with 16 KB/s to one with 4 MB/s. Readers and groups weren't counted at all.

## Where the load lies

A cut needs the load at each hash. Every topic had a fading counter of appends: 16 bytes, and two calls of `exp` for each append.

| option | cost | verdict |
| --- | --- | --- |
| six counters in every topic and group | 8 to 16 more bytes a topic, and a cache miss for each read, whose topic isn't at hand when the answer leaves | argued, not built |
| one counter of weighted cost | the same miss, and no parts to show | argued, not built |
| a sample of the requests, drawn in proportion to cost | a random number for each request, and a tree operation for about 2,000 a second | built |

The sample serves every kind of item, and gives the heaviest topics and tenants for nothing. Each partition's sums stay exact, in six plain fields.

## The weights

`workloads/extra/calibrate-load` gives one node 10,000 appends a second, adds one ingredient at a time, and solves for what each costs the node's process. These are costs at the margin.
The figures are microseconds of CPU in three rounds, on a 32-core machine that other work kept about half busy.

| part | first guess, against a batch | first run | its median, against a batch |
| --- | ---: | --- | ---: |
| a batch of one record | 1 | 7.5, 8.6, 9.9 | 1 |
| a further record | 0.03 | 0.8, 1.3, 1.5 | 0.15 |
| 1,000 bytes in | 1 | 10, 11, 22 | 1.3 |
| a read | 1 | 9, 11, 16 | 1.3 |
| 1,000 bytes out | 0.5 | 1.6, 4.6, 6.3 | 0.5 |
| a commit | 5 | 138, 177, 204 | 20 |

The guesses for bytes and reads were close. A group's request costs four times the guess, since each is a request of its own while appends share theirs.
A heartbeat is counted like a commit, and an empty read as a quarter of a read. Neither was measured.

The weights date from before the append and read paths were rebuilt. A run on the new append path gave medians of 0.08, 0.6, 2.7, 0.7 and 34, with a batch at 2.8 microseconds. But the machine was so overloaded
that some rounds came out negative, so the weights were left alone.

It has since run once on an idle 32-core machine, at `06406e90`. We had expected reads and groups to be underrated. Instead everything but a batch is overrated.

| part | microseconds, in three rounds | median, against a batch | the same on a busy machine that day | in use then |
| --- | --- | ---: | ---: | ---: |
| a batch of one record | 18.4, 18.6, 18.8 | 1 | 1 | 1 |
| a further record | 0.9, 1.2, 1.4 | 0.06 | 0.08 | 0.15 |
| 1,000 bytes in | 5.9, 6.1, 9.5 | 0.33 | 0.53 | 1.3 |
| a read | 12, 15, 16 | 0.78 | 1.4 | 1.3 |
| 1,000 bytes out | -1.3, 0.4, 6.4 | 0.02 | 0.1 | 0.5 |
| a commit | 237, 260, 261 | 14 | 27 | 20 |

A batch cost twice as much as on the busy machine, probably because fewer share a wake-up. So no weight is good to better than a factor of two, and those of reads and groups lie within that.
**Further records count about twice what they cost, bytes in 2.5 to 4 times, and bytes out at least five times.**

A further record now counts 0.07, 1,000 bytes in 0.4, and 1,000 bytes out 0.1. CPU alone would be the wrong guide for bytes: at 0.02, readers that fill a 10 Gbit/s link would weigh only 25,000.
An owner's thread is full at about 150,000. At 0.1, that link weighs 125,000. A byte in leaves again in three copies, so about 400 MB a second fill the link, and those weigh 160,000.

## The cut

Halving the total doesn't halve what is scarce. If bytes are 70% of the load and lie apart from the appends, an even cut gives one child 71% of the bytes. So each part counted by the square of its share.
In that example one child then has 59% of the bytes, and the other 59% of the total.

With the lighter weights, the test of 100 MB a second among 20,000 small appends left one child 59% of the bytes, against its limit of 55. Parts now count by the cube, which meets it.

## What went wrong

- **One large record decided a cut.** The simulator sends a batch of 260 KB now and then. Once bytes counted, the policy cut a partition into 101 and 5 appends a second, and had to split again.
  One request is no rate. It now counts for at most four times the costliest of late, so large records that keep coming are believed after a handful.
- **A topic with most of the appends may not have most of the load,** because its records share batches. The plan's note about one dominant topic fell silent, and now covers both.
- **The policy's limit was in appends a second.** Large batches have less load than appends, so an existing limit would have stopped firing. It is compared with the larger of the two.

## On real processes

Each of these workloads in `workloads/relief` ran once, on a crowded machine. `busiest` chose the right partition in all three.

| hot by | the larger child's share of that, at first | with the new weights, at `97ca0770` | the largest share of the appends |
| --- | ---: | ---: | ---: |
| bytes | 0.501 | 0.500 | 0.88 |
| readers | 0.503 | 0.515 | 0.88 |
| appends, of which one topic has about 15% | 0.581 | 0.565 | |

In the case that began this, the larger child now has 50.3% of the bytes.
