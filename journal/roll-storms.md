# Overload and new ledgers

## The problem

In two full restarts on saturated machines, logs kept moving to new ledgers because their bookies "don't keep up", and repair then worked through thousands of copies. Each move costs several writes to the store and three connections,
and leaves a short copy behind. The timeout of 400 ms already doubled with each move. A model of one writer (`RollStormTest`) showed four ways past that.

| what happens | ledgers before | now | the change |
| --- | ---: | ---: | --- |
| All bookies slow down to 0.4 to 1.6 s, for 50 writers and a minute. | 100 | under 10 | A bookie is left only if it is four times slower than the best of the three has lately been. |
| The writer itself is paused for 2 s. | 1 | 0 | The lateness of its own ticks counts in the same way. |
| One bookie of each ledger misses entries, for a minute. | 394 | 12 at most | A hole made any other bookie look better at once, with no doubling. It now shares the wait. |
| A quarter of the nodes are back after a full restart. | some writers had three dead bookies after 10 s | one move at most | A move for slowness keeps the bookies that work, and a young log prefers nodes that joined with its own or later. |

The last was a surprise. After a full restart the table lists every node as live until it has joined again, so most of the bookies that "didn't keep up" hadn't started yet. Each move then drew three new ones at random, and gave up any that worked.

One silent bookie among quick ones is left after 400 ms, as before. A bookie whose node is evicted is left at once, however slow the rest are.

## What else was considered (argued, not built)

| option | why not |
| --- | --- |
| a longer fixed timeout | it lengthens the wait when two bookies fail in a calm cluster |
| probing a bookie before moving to it | a probe stores nothing, so it doesn't show a slow disk, and it delays every move |
| a limit on moves for the whole cluster | it needs the coordinator, which is overloaded at the same time |

Repair was left as it is, apart from [how often it looks at the chains](sharing-chains.md). It has only the work that moves and restarts leave, and it already [slows down with the writes](repair-pace.md).
