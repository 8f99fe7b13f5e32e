# Choosing the cut

## The problem

A split is meant to relieve a node, and the limit in `hot-split.yaml` is that no child takes over 60% of the parent's
traffic. Hashing spreads topics evenly but not their load: with Zipf's law at 1.0, the busiest of 50,000 topics is 9% of
it.

## Options

A small model, apart from the product, compared two cuts: 50,000 topics in random hash order, 200 orders for each skew.
The cut by load saw only a sample of 45,000 appends, one second at the customer's rate, and was then judged by the true
rates. The figures are the larger child's share.

| Zipf | busiest topic | middle of the hashes: median, worst | over 0.6 | by load: median, worst | over 0.6 |
| --- | --- | --- | --- | --- | --- |
| 0.9 | 0.05 | 0.53, 0.58 | 0 | 0.50, 0.52 | 0 |
| 1.0 | 0.09 | 0.55, 0.63 | 7 | 0.50, 0.55 | 0 |
| 1.2 | 0.20 | 0.60, 0.74 | 102 | 0.50, 0.59 | 0 |
| 1.5 | 0.38 | 0.70, 0.88 | 181 | 0.54, 0.69 | 53 |

Cutting by topic count is the same as cutting in the middle, since hashes are even. So the default is by load, and one
second of measurement is enough. At 1.5 no cut is always good, because one topic is the heat. The planner then says so,
and `--isolate` moves that topic alone.

## How it is done

- **The owner is asked when a split is requested.** It answers with about a thousand slices, and each very busy topic
  has one to itself. Sending slices with every heartbeat was not built: for 4,096 partitions that is four million
  slices a second, to save one round trip.
- **Each child aims at an equal share of what is left**, not of the whole. Otherwise a topic that overshoots one
  child's share leaves the next with nearly nothing.
- **Topics count for a hundredth of the weight**, which decides the cut across stretches without load. An idle
  partition is cut by topics, and an empty one by width.
- **The lightest child stays**, which relieves the source most. Within a fifth of an even share, the one with most
  topics stays, so that fewer are copied.
- **Destinations are the least loaded nodes that can write**, counting children already on their way to them, so
  splits started together don't all choose one node. Another machine is worth half the child's load.

On six real nodes at 5,000 appends/s, a hot partition of 20,000 topics was planned three ways as 33%, 34% and 32% of
the load, with 5,829, 5,784 and 8,387 topics.

## What went wrong

- **A new partition looked idle.** Straight after a merge, `split start busiest` chose the wrong partition, because the
  merged one had a fresh id and no measurement yet. A partition now inherits an estimate, and the first report from a
  new owner, which covers only the moments around the hand-over, is passed over.
- **The expected time was 1,182 s for a split that took 0.24 s.** It was scaled up from the only earlier split, which
  had moved one topic. Now only a split at least a quarter the size counts, and without one nothing is promised.
