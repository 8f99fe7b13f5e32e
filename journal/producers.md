# Forgetting producers

## The problem

A topic keeps about 18 bytes for each idempotent producer, to know its retries. Every restarted client is a new producer.
An idle one used to go only when a newcomer took its place, so a topic stayed at its highest count for good, in every
checkpoint and every split.

## When

A checkpoint visits every topic at least hourly, even on an idle node, and writes it whole. So it forgets producers just
before it writes: no timer and no new kind of record, and an heir's replay comes out the same.

| option | why not |
| --- | --- |
| a day by the wall clock, as before | An heir with a wrong clock would forget everybody just as their retries arrive. |
| count idle hours in the metadata | No clock to trust, but a node that restarts often never counts. |
| **a day by the wall clock, then a silent hour by the owner's monotonic one** | chosen |

A topic that changes owner every hour therefore forgets nobody by age. The cap of 10,000 still holds for it.

## What a forgotten producer hears

Kafka accepts any sequence number from a producer that it doesn't know. We can't: that would store a retry twice, and let
a second batch overtake a first that was refused during a split. So it is refused, and clients disagree about the words.
librdkafka recovers only from `UNKNOWN_PRODUCER_ID`. Given that and a log start, Kafka's Java producer renumbers all its
batches at once, which is unsafe if this one had merely overtaken another; without a log start it retries until it times
out. It handles `OUT_OF_ORDER_SEQUENCE_NUMBER` with care. So a batch gets the first error, and the second if it comes
again (`Strangers`). A topic that has never forgotten anybody answers as it always did.

`KcatIT` and `StockJavaIT` have a real producer forgotten, by crowding it out, and see it carry on.

## The first batch

A retried first batch has sequence 0, like any newcomer's. A topic keeps one number for all that it has forgotten, the time
of their last write, and refuses a stranger's first batch whose timestamps are no later than a minute after that. A
newcomer that writes old timestamps is refused too, so the rule covers only epoch 0, and raising the epoch gets past it.

That leaves a gap: a first batch, retried after its producer was forgotten, at a later epoch or with timestamps from the
future, is stored again. Closing it would take a trace of every producer for ever. And Kafka's Java producer answers any
of these refusals by sending the records again under a new epoch. So the real protection is that a day is far longer than
any client's default patience.
