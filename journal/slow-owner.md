# A hot owner that falls behind

## The problem

In [the dense cluster](dense.md), an owner that had fallen behind stayed there. Its thread was half idle, and it was sent twice as many attempts as there were appends. A relay refused once it had 4 MB unanswered.
A client left a relay that was silent for 600 ms, and went to the owner itself after two such failures or with a backlog of 64 topics. We took that for the cause.

## The options

| option | verdict |
| --- | --- |
| longer timeouts | A frozen relay would cost more. Not built |
| a full relay refuses, and asks for a pause | Requests would lose their order, and luck would decide who is served. Not built |
| **the relay holds requests in order, and the client asks it for a sign of life** | Built in `ce1e2cf3` |

A relay has at most 16 messages unanswered, and times only the oldest. A client whose relay is silent asks it something on its ordinary connection, and stays if that is answered. A backlog stays with the relay, in small requests.
At the owner, relays' messages have a queue of their own, or they would keep the gate shut for direct writers.

`SlowOwnerTest` runs 200 real appenders and two real relays against a model of an owner, which is too slow for four seconds. A frozen relay is still left after 600 ms, and so is a frozen owner's.

| of 86,400 appends | before | `ce1e2cf3` |
| --- | ---: | ---: |
| sent to the owner | 98,782 | 86,400 |
| acknowledged by the end | 59,697 | 86,384 |
| direct requests | 2,064 | 0 |
| appends in a message, while it catches up | 35 | 163 |

## On ten machines

Does a real owner then catch up by itself? One machine can't say, since packets cost it little. `workloads/extra/dense-hot-owner.yaml` has only the hot partition, no split, and three times the load for two seconds.
It ran on ten virtual machines of 8 cores, with the load on eight of 4. Hosts took up to half of a machine's CPU. **Each column is one run**, in this order, on the same machines. All kept every promise.

| | `97ca0770` | `b5434b01` | `db5a15bd` | `87b5d961` | `c38de132` |
| --- | ---: | ---: | ---: | ---: | ---: |
| relays wait | first form | no | second form | second form | no |
| the bookie's fix | no | no | no | yes | yes |
| worst one-second p99, s | 78 | 73 | 163 | **8.4** | 15.9 |
| median wait, s | 31 | 25 | 99 | 0.14 | 0.14 |
| from the burst's end to a p99 under 1 s | never | never | never | **9 s** | 19 s |
| attempts refused or unanswered, millions | 25.8 | 23.4 | 31.0 | **0.07** | 1.7 |

**The first form changed nothing.** The slow owner took so few requests that it dismissed its relays. It then reached its limit of 8,192 connections, probably with those of clients that had timed out.
So the second form keeps the relays while a megabyte is unanswered. It also allows an owner that is behind longer stalls, and keeps direct requests to it small.

**The second form alone was worse,** and the owner was evicted for a stalled log. That showed our wrong guess. The rate had been 150,000 a second on fresh bookies, and had sunk to 10,000.
A bookie that was never idle didn't drop a connection's stored bytes, and copied them all whenever its buffer grew. A steady backlog is its worst case. Work on reads found and fixed that meanwhile, in `16f0a275`.
**So the bookie was the main cause, and the retries were mostly its symptom.** Waiting halves what is left, in this one pair of runs.

The second form also kept the relays after any crowded message. `3c3461bc` removed that, since a brief stall makes one too.

## The price

- A relay may hold a quarter of its memory for requests, which is 16 MB instead of 4. Small nodes stay at 4.
- If an owner freezes while it is behind, its relays wait up to 3.6 s, or until they hear of its eviction. Clients look for the new ring as early as before.
- A relay whose network threads answer while its node's thread is stuck is left only after 9.6 s.
