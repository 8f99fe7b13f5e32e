# Spreading the table

## The problem

Every process needs the table, but only a few need any one change quickly: the two ends of a split, an heir, a node that
a client has just shown a newer ring. Safety needs none of them to be up to date. At 400 nodes, often on one machine in
tests, whatever is done for the rest has to cost few connections and next to no idle CPU, and has to work while the
store and the coordinator are away.

## What was chosen

Only committed commits travel, so a process may believe whoever is furthest ahead, and there is nothing to merge.

- **Those whom a change concerns** get "look at version N" from the coordinator and pull it at once.
- **Everybody else** hears a rumour. Live nodes sit on a circle by id, and each tells the first live node at distance 1,
  2, 4 and so on: 9 neighbours at 400 nodes. A rumour carries the new commits, or only the version if they hold more
  than 64 changes. A burst of commits shares rumours, one every 50 ms; if it goes on, the gap grows to 2 ms for
  each node of the cluster. And mere notes of progress gather for 2 s.
- **Losses are made up for** by telling one neighbour a second which version we have. A process remembers 256 commits
  for those who pull, and sends the whole table to anyone further behind.
- **The store** is read at a start, and while the coordinator is silent. The first read is of the whole table,
  because a commit alone doesn't say which cluster it is from, and [later ones are of commits](crowded-machine.md).

In the simulator, with hops of up to 2 ms, a change reaches 400 nodes within 100 ms, and no message is as large as 100
bytes when one partition of 65,536 changes (`TableFollowerTest`).

## What else was considered (argued, not built)

| option | why not |
| --- | --- |
| every node watches the store | every commit wakes 400 sessions, and nothing spreads while the store is away |
| the coordinator tells everybody | it does for a failover, but a node that is cut off from it would learn nothing |
| random peers for each rumour | over time that is a connection between every pair: 160,000 at 400 nodes |
| neighbours by place in the member list | one join or eviction shifts the places, and so remakes many links |

## Rehearsing slow gossip

`gossip.delay` must mean "up to this long in all". Delaying each message would add up over the hops, and the quickest
of nine neighbours would hide most of it. So each process draws one lag, and holds a rumour until the commit is that
old. Pulls that anything other than a rumour causes aren't held.

## Links

A link carries messages one way, is made for the first of them, and is dropped after a minute's silence. Nothing is
resent. TCP doubles its pauses through a cut, so Linux is told to give up a connection whose packets go unanswered for
a second (`TCP_USER_TIMEOUT`). A paused process's kernel still answers, so a pause doesn't cause reconnecting. Other
systems fall back to plain sockets, and to TCP's own pace.

Measured on a busy machine, with a message every 200 ms and all packets dropped in a network namespace: the time from
healing until a fresh message arrived, one run for each length of cut.

| cut | 0.5 s | 1.5 s | 3.4 s | 7.1 s | 7.4 s | 7.7 s |
| --- | --- | --- | --- | --- | --- | --- |
| connecting given 1 s | 63 ms | 140 | 463 | 1,169 | 860 | 775 |
| connecting given 400 ms (chosen) | 355 ms | 93 | 465 | 562 | 486 | 180 |

## Wrong guesses

- That one pull for each rumour was enough. With 70% loss and a third of the nodes dead, a node needed a reminder, a
  pull and an answer to get through in a row, and two minutes weren't enough for all. Now it repeats the pull for five
  seconds.
- That a second was a fair wait for a connection. It is exactly how long TCP waits to repeat a lost opening packet, so
  an attempt made just before the healing wasted all of it.

## Known limits

Host names were resolved on the links' one thread, so a slow name server delayed other peers' messages too. That [has been fixed](bugs/kb23-slow-name-server.md).
