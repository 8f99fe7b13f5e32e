# Telling Cleave's bugs from its clients' by playing them against Kafka

**The problem.** The list of open bugs couldn't reach zero, because it held things that no server can prevent, each with an argument for why. Arguments can be wrong, and readers can't check them.
Meanwhile testers kept finding a kind of bug that the comparison with Kafka didn't ask about: an answer that differs without saying so.

**The rule.** The same steps are played against a real Kafka 4.4 in the build. If Kafka does better, the bug is Cleave's. If it does the same or worse and no server could tell, it is
[the client's behaviour](../docs/reference/client-faults.md), and the test asserts it, so that a new release of a client or of Kafka that changes it is noticed.

## How the steps are played

| option | outcome |
| --- | --- |
| Single requests that imitate the client | They show what a server does with such bytes, but not that a client sends them. They are kept as quick unit tests. |
| Real clients under random faults | This is how the bugs were found, in one run of several. It can't be a steady test. |
| **Real clients behind a proxy that holds or cuts one chosen message** | Each case showed at its first run, but for the commits. It is built (`KafkaProxy`), and the cases share the brokers of the comparison. |

Java's duplicates had never been shown with the real client on demand. They need a batch to meet an error just as its time ends. But the producer sleeps until the next batch expires, and only then looks for requests that have timed out.
So with a request timeout of 8 s, a delivery timeout of 12 s and a second send after 4.5 s, it happens each time.

**A wrong guess.** At first Kafka seemed to do better with librdkafka's repeated commit. The test had made its second commit before librdkafka noticed the cut, so both were lost and then repeated in order. The test now waits until the client looks for its coordinator.

**A race in the test of a reused address.** It failed in a full build, where librdkafka's record wasn't acknowledged. We guessed at its 30 s wait for new topics, but a longer pause changed nothing. Kafka's first answer about a topic
that it is still creating has no partitions, and librdkafka then fails a record that it has already given to partition 0. The test had passed only when Java's producer asked first, and failed as soon as that was paused. Both clients now sleep until the new cluster has the topic.

## What Kafka did

| case | Kafka | Cleave |
| --- | --- | --- |
| kafkajs sends the same after a failure | acknowledged, stored once | the same |
| kafkajs sends something else after a failure | acknowledged and dropped | refused |
| librdkafka after a refusal or a timeout; Java after a timeout | stored twice | the same |
| librdkafka repeats a commit of 5 behind a confirmed 10 | keeps 5 | keeps 10 |
| librdkafka repeats a commit of 10 behind a confirmed 5 | keeps 10 | the same |
| a consumer sleeps while its topic is made anew | commits its old offset, and skips five records | the same |
| a deletion to the end that was given up arrives late | hides five newer records | the same |
| a forgotten producer's retry | stored twice | the same |
| a forgotten librdkafka producer's new batch with old timestamps | **stored** | was refused, so [that was our bug](bugs/kb22-rdkafka-unknown-producer.md) |
| the coordinator moves | kafkajs and Sarama rejoin, and Java doesn't | kafkajs rejoins, and Sarama only after a kill |
| a frozen leader, an unreachable broker, a reused address, eight million headers | waits, keeps its partitions, takes the records, serves the record | the same |

## What the wider comparison found

It now asks what Produce accepts, when a fetch returns, and for every field of the describing requests. Besides [the ends of quiet partitions](ends-through-a-gateway.md), it found two differences without a reason, and both are gone:

- Kafka corrects a batch's highest timestamp, and Cleave served the producer's. Cleave now corrects it too, which costs a second checksum only for a batch in which it was wrong.
- Kafka answers a fetch for no partitions at once, and Cleave held it for its whole wait. Java's consumer ends its session with such a fetch.

[The rest](../docs/reference/kafka-differences.md) are kept. Refusing a base offset or a future timestamp as Kafka does would break producers that work today, for no gain. Accepting damaged batches as Kafka does would store records with wrong offsets.
Authorized operations could be derived from a token's scope, but "not given" is a true answer that the protocol provides for.

**Forgotten producers.** Kafka takes any sequence number from a producer that it doesn't know. Cleave refuses it, since the batch may have overtaken the first, and Java's producer recovers from that by itself.
The list of differences made us ask what the others do: [an idempotent Sarama or kafkajs failed for good](bugs/forgotten-sarama-and-kafkajs-fail.md).
