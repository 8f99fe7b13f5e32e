# The load, the history and the checker

## The problem

The promises are about what clients are told, so the check has to work from that alone: every append, every attempt
and every record read, for up to 100 million appends. The customer's size takes many machines, whose clocks agree only
within tens of milliseconds, and from which only a few megabytes can be gathered. And the load must not spoil the
number that it measures, since a wait runs from the moment that an append was due.

## One decision carries the rest: divide by topic

| option | for | against |
| --- | --- | --- |
| Divide producers over load machines, gather the histories | the obvious way | 36 bytes an append make 2 GB for 55 million; every check of order needs an allowance for skew |
| The same, but gather a digest for each topic | small | 2 million digests are still tens of megabytes; a mismatch has no evidence; no check in real time |
| **Divide topics over load machines** | each machine checks all its appends itself, by one clock | a topic's writers are separate clients on one machine; the machine with the busiest topic sends more |

Only the third was built. The same division goes on downwards: a generator thread (a lane) has topics of its own, so a
topic's appends are numbered without a lock, and a history file has topics of its own, so files are checked one by one
and in each the entries are in causal order.

What a machine sends on is its violations, its counts, four histograms for each second, and for each owner of each
stretch of the ring the first answer and the last attempt. Skew matters in two places only: comparing those spans
between machines, and trusting the time that a coordinator stamped on a commit.

## What is checked

A payload is its topic and number, scrambled, followed by bytes that depend on those. So a reader can verify it with
no memory, and it doesn't compress. Sizes under 8 bytes are raised to 8.

| violation | found when |
| --- | --- |
| lost | an acknowledged append isn't read back, or a reader's offsets skip |
| duplicated | an append is at two offsets, or a reader gets an offset twice |
| reordered | its offset isn't the acknowledged one; one writer's appends swap; it precedes one that was known to be stored before it was sent |
| altered, invented | its bytes differ; nobody sent it to that topic |
| left behind | a tail never got an acknowledged record, though at the end it is waited for until it has stood still for 15 s |
| vanished | a tail or a replay saw it, or a reported end covered it, and the read-back doesn't |
| unreadable | a reader was told that a topic can't be read |
| stored though refused | it is there though every attempt was refused, or was read before the first attempt that wasn't |
| stale end | an end doesn't cover a record that was acknowledged or read before the question was sent |
| wrong owner | no table that can have been current during the attempt allowed that node |
| two owners | the old owner acknowledged an attempt sent after the new one had acknowledged in that stretch |
| version or fence went back | in the commits, in a client, in a node's incarnation, or between the history as followed and as read again at the end |
| gap or overlap, seeded twice, table rewritten | on the checker's own model of the ring, built from the commits' fields |
| split overdue | it stood still for 45 s, not counting faults and the 20 s after each |

"The ring allows the owner" is too simple: after CUTOVER the source may acknowledge until it seals, and the seal is in no
table. Hence the two rules on owners. A commit's moment is known only to lie between its stamp and when the lab saw
it, so a right to acknowledge begins at the first and ends at the second.

`RecordChecksTest` and `TableChecksTest` hold a hand-made bad history for each row, and good ones that look suspicious.

### What it can't see

- A refused attempt that stored its record, if a retry then succeeds and no reader came in between.
- Which incarnation of a node answered: clients know only the node.
- A node that serves a request naming an old ring, if it is the rightful owner all the same.
- A split that stands still while faults follow each other within 20 s. It still fails the run if it is left open.
- The last two seconds' acknowledgements on a load machine that loses power. Those records are checked only for their
  bytes and for duplicates, and are counted as `orphaned`. So keep load machines out of a power loss.

## The load

Appends are evenly spaced and drawn only when due. When a client's buffer is full the lane waits and falls behind, which
takes no memory, and the appends go on ageing. That lateness is in every wait, and is also reported by itself.

Choices that the workload format leaves open:

- History is written in rounds over the topics, because one topic's history sent at once would be stored as one batch.
- New topics are placed in proportion to traffic, so that some are born in the range being split. Their first append
  comes on top of the rate.
- Tailed topics are spread evenly over each group's ranks and include its busiest. Replayed topics are drawn evenly.
- `recovery_s` ends where the five calm seconds begin, so a fault that nobody noticed takes 0. Read as ending where they
  end, it would be 5 s more. A second is calm if the hot topics' p99 and all topics' p99 both are.
- An append that is never answered counts as a wait until the end of the run. A figure that the run gave no way to
  measure is null, and misses any limit. Histograms err upwards, by less than 1%.

## Measured

All on a 32-core machine that other work kept heavily overloaded, once each unless it says otherwise.

| what | result |
| --- | --- |
| 2 million names, 50,000 of them in one of 4,096 partitions | 3.9 s, 17 s of CPU |
| a made-up history of 100.2 million appends to them, each with its attempt, answer and read | 3.6 GB; 81 s of CPU to draw and write |
| checking that, in a 6 GB heap | 36 s, 204 s of CPU; it found the one record left out; findings of 360 kB before compression |
| 300,000 appends/s of 100 bytes to six real nodes for 20 s, twice | on schedule over the run, and all 6,060,001 read back; the generator was late by 15 and 326 ms at p99, so this shows capacity, not precision |
| a 30 s outage under 16 MB/s of appends, in a 600 MB heap | all 514,000 appends acknowledged and read back |
| six parts on loopback addresses, 182,000 appends, two parts killed and started again | results of 0.4 to 80 kB |

## Wrong guesses

- Counting every split in the table. A restarted node gets its partitions back by moves, which are splits with one child,
  so the first real run reported nine splits and a largest child of 100%. Only splits that the workload asked for count.
- Counting every client in `ring_versions_at_once`. The probes are kept on old rings on purpose, which would flatter a
  figure that has a lower limit. Only writers, tails and nodes count.
