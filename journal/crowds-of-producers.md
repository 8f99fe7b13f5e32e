# Crowds of producers

## The problem

A node stopped at 8.3 million pairs of a topic and a producer, since each counted as 128 bytes, or 232 with digests. A topic took 10,000 producers and then nobody for ten minutes, while the status was healthy.
The aim was ten times as many of both, with every retry still stored once.

## Options

| option | why not |
| --- | --- |
| Forget sooner when memory is short, and keep traces | A trace can refuse a retry but can't answer it. Nobody may be forgotten within ten minutes, and both limits are reached sooner than that. |
| Hold producers in their stored form | That is 18 bytes, or 32 with a digest, so seven times as many. 100,000 of them wouldn't fit a log record beside the topic's traces. |
| A table of ids for the whole node | A topic's bytes would no longer stand by themselves, so copies would have to translate them. |
| Divide a topic among several records | Every reader of items would change. |
| **Blocks of about 700 bytes, sorted by id, with a brief form for a producer that wrote once** | It needs a format level. |

The last was built. It loses nothing: a block gives back exactly the `ProducerState` that it was given, and the rules run on that. Up to four producers are held and stored as before.
Below format level 7 a crowd is held in blocks and stored one by one, and the limit stays at 10,000.

A random id takes seven of a brief entry's twelve bytes, so no lossless form is much smaller.

## Limits

- A crowd counts with the bytes that it has, and not with what it may come to. So a known producer's growth, which ends with its fifth batch, is refused at the same point as a newcomer in a small topic: 22% above the node's limit.
  No load that fitted before meets that, since a full entry is still smaller than what it used to count as.
- A topic refuses newcomers at 2 MiB, growth at 2.25 and everybody at 2.5, which with its traces and 10,000 open transactions fits a log record. Only numbers that get longer can reach the last.
- **The gain of ten times is for producers that write once to a topic.** One with five interrupted batches takes about 33 bytes, or 66 with digests, which is a gain of three to four times.
  Dropping all but the last batch of a producer that has been silent for ten minutes would mend that, and would answer its older retries without their offsets.
- A topic keeps 65,536 traces of forgotten producers, and one crowd can now be larger than that. The earliest writers then lose theirs first.
- More pairs make longer checkpoints and replays. A full node has as many bytes of them as before, and now stores nearly all of those bytes.

The status names a topic that has refused a producer in the last 30 s, a node that has refused one for memory, and a node that is 90% full with a quarter of that in crowds.

## Measurements

`workloads/extra/TopicCosts.java` had 4,160 producers write once to each of 3,000 topics, which is ten times the crowd at which a node used to stop, and none was refused. These are single runs, by the live heap.

| | counted before | now | pairs in the shipped limit of 1 GiB, by arithmetic |
| --- | ---: | ---: | ---: |
| Cleave's client, bytes for a pair | 128 | 11.9 | 90 million, from 8.3 |
| a stock producer | 232 | 17.1 | 63 million, from 4.6 |

No node has been filled that far, and no failover of one has been timed. `ProducerCrowdTest` has 100,000 stock producers write to one topic, hands it over, and gets each one's offset back for its retry.
With real processes, 10,500 short-lived producers and a newcomer got in, a group outlived 50,000 deleted topics, and a list of five names cost as much beside 400,000 unlisted topics as beside 40,000.

## Deleted topics' offsets

They filled a group after about 45,000 topics, and then nobody could join it. A deletion can't tell the groups, since a topic doesn't know them. So the owner of a group that is half full asks the topics' owners,
1,024 names at a time, and drops the offsets of those that are missing (`OffsetPruner`). It asks again when the group has grown by a sixteenth, after ten minutes, or after 20 s if the group is nearly full.
No answer drops nothing, and an offset that has been committed again since the question stays. A group that is filled by topics which all exist is as full as before. `VoidOffsetsTest` plays both.
