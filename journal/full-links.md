# Working over full links

## The problem

Independent testing filled four kinds of link, and each time almost nothing useful got through: from [producers](bugs/slow-senders-store-nothing.md), to [consumers](bugs/crowded-link-reads-nothing.md),
[between nodes](bugs/bulk-link-collapses.md) and [from BookKeeper](bugs/bookkeeper-reads-flood-link.md). All four timed a transfer from its beginning. Once the queue was longer than that time,
every transfer was given up and begun again, which kept the queue long.

The options that lost were argued, and not built.

## When a client's transfer has stalled

| option | verdict |
| --- | --- |
| A longer fixed time. | It only moves the collapse, and lets every stalled connection hold its memory that long. |
| Any byte is progress. | A byte every second would hold 8 MiB for months. |
| **4 KiB in 2 s, with more patience for a connection that has kept moving, and 8 KiB/s on average after 30 s.** | Chosen. A connection that sends a burst and stops goes as soon as before. Below that average a megabyte takes longer than any stock client waits. |

## Slow requests mustn't block quick ones

Slow requests now keep their memory for longer, so the others need a way past them.

| option | verdict |
| --- | --- |
| Charge every request only for the bytes that have come. | Half-arrived requests can use all memory up between them, and then none can finish. Every large append would be copied once more. |
| **Keep the reservations, and read waiting requests into a further pool as their bytes come.** | Chosen. Nothing changes until the reservations are used up. A request is read early only while the rest of it would fit. |

## How much a node orders

A window for the whole node would fit a link that all of its sources share. But one bookie with a slow disk would then shrink it for all. So each source has its own, and a full link shrinks them all.
The window isn't what prevents the waste, since a waiting order is no longer given up. It bounds the bookie's memory and the wait of small reads, and lets an order be dropped before it is sent.

## What it gained

These are the testers' cases, each run once with the fixes on a busy machine.

| case | useful share of the link before | after |
| --- | ---: | ---: |
| 96 producers, 30 Mbit/s | 0 to 4% | 73% in 30 s, with more still under way |
| 150 consumers, 200 Mbit/s | 14% | 97% |
| 40 consumers, 200 Mbit/s between nodes | under 2% | 95% |
| 10 consumers, 100 Mbit/s from BookKeeper | under 20% | 96% |

The producers' node still closed 11 connections, against over 500. A connection that TCP keeps silent for over 2 s before it has earned more patience can't be told from a stalled one.
