# Splitting and merging unasked

## The problem

Heat moves, and at night nobody is watching. A policy should relieve a hot partition within 30 s. It must not flap, or
make things worse, and an operator must be able to ask why it did something, or nothing.

## What we do

`PolicyRunner` looks twice a second and asks for changes through the operators' own queue, so the same planner and the same
refusals apply. Every verdict is a sentence, and `cleave policy show`, the API and the console show the same ones.

| rule | why |
| --- | --- |
| split after 10 s above the limit; a lapse takes back twice its length | one low reading doesn't excuse a partition, and bursts don't add up |
| enough ways to put each child at three quarters of the limit, 8 at most | halving again and again would cost a window each time |
| only if some node would stay less busy than the owner is now | in a cluster that is hot all over, a split only moves the heat |
| a topic with over half the load is isolated; with over four fifths, nothing is done | no cut divides a topic |
| merge after 5 minutes of unbroken cold, below at most half the limit | a merged partition can't be hot at once |
| a split soon after a merge doubles that range's next wait, up to 32 times | heat that keeps returning ends up staying split |
| never merge across the ranges that the ring was seeded with | or a quiet night leaves one partition |
| two changes at once, none during a failover, and a rest after an abort | an operator's abort must stick |

These rules are as first built. A sharp rise is now [split after 1.25 s](overloaded-hand-over.md), and the policy looks four times a second.

## Options (argued, not built)

| option | why not |
| --- | --- |
| keep the policy in each coordinator's configuration | it would change with the lease holder, and take restarts to turn off |
| a limit relative to the mean | an idle cluster's one warm partition would be split for nothing |
| a limit on CPU or on waits | nearer to what hurts, but it doesn't say which partition, and a slow disk would cause splits |
| a floor on the number of partitions, for merges | it would join unrelated cold ranges to pay for splits elsewhere |

## Measured

Six node processes on 16 shared cores, data in memory, 16 partitions and 80,000 topics. 2,000 appends a second were
spread over the ring, and 6,000 more went to one partition, a different one every 40 s. The limit was 3,000, with the
default window and a cooldown of 40 s. Relief is from the heat's arrival until no partition reports over the limit.

| run | relief for each of the four | changes | at the end |
| --- | --- | --- | --- |
| a busy machine | 11.0, 11.3, 10.7, 11.0 s | 4 splits of three ways, then 8 merges | 16 partitions, no failed append |
| a starved one (load average over 100) | 12.5, 12.2, 13.2, 13.2 s | the same | the same |

Four splits and eight merges are the fewest that could do it. `PolicyTest` holds the rules, `SelfManagementTest` runs
the policy in the simulator with and without faults, and `MaintenanceIT` runs it under the checker.

## What we had wrong

At first cold was counted like heat, with a lapse taking back twice its length. Heat for 30 s in every 130 then still
added up to a merge, however far the wait had doubled: a test of 20 such waves made five splits and four merges. Now any
warmth starts the wait again, and the same test makes two splits and one merge.

## Limits

- It first counted only appends. It now goes by [the measure of load](measure-of-load.md), and [notices hot nodes](even-nodes.md).
- Streaks and regrets live in the lease holder's memory. A successor starts counting again, which only delays it.
- A topic's rate is an average over about 5 s. One that has just become busy is underrated, and may be isolated once
  when nothing needed doing.

## A new piece looked like a surge

A partition's average load began at nothing, so for 15 s after a split each piece seemed to have risen sharply, and a second over the limit split it again. `SelfManagementTest` found that, once other changes had given it
a piece whose load lay just under the limit. A piece's average now begins at its share of what its parent last had.
