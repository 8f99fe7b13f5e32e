# How a gateway tells a reader where quiet partitions end

**The problem.** A gateway is one broker, so one fetch covers partitions of many owners. It ends as soon as one owner has a record, while the quiet owners hold their polls for 250 ms.
An end that no owner had confirmed since the fetch began was given as -1, because [an old end is a wrong answer](bugs/gateway-stale-end.md). Beside a partition with 20 records a second,
[librdkafka was hardly ever told of an end](bugs/gateway-hides-the-end.md), and it, Sarama and kafka-python all store the -1 as the high watermark.

| option | why not, or what it costs |
| --- | --- |
| Repeat the end that the reader was last given. | It is free, and a direct client's cached value is as old. But a fetch that follows an acknowledged append would be told that there is no such record. It was kept at first for a high watermark beyond the reader's offset, and [that was a wrong answer too](bugs/home-gives-no-high-watermark.md). |
| Leave unconfirmed partitions out. | Sarama fails a partition that a response lacks, and Java's client discards a full response that lacks one. librdkafka only walks the response. It is kept for librdkafka, but alone it would never report an end. |
| Check every owner as a fetch begins. | It hides the round trip while the fetch waits for records. It was built first, and lost: it costs three messages for each owner and fetch, it delays the poll at the busy owner by a round trip, and it upset the turns that owners take while memory is short (`FetchRouterTest.anOwnerWhoseLateRecordsFindNoMemory…` failed). It wasn't committed, and differed from the next option only in when `await` is called. |
| **When a fetch is due, hurry the owners that owe an end.** | Two messages for each such owner, and one round trip before the response. |

The last is built. For a reader with a session it is paid only when an end has changed without records, and for librdkafka once a second, which is less than the four polls
a second that each owner gets anyway. Once would do, were it not that librdkafka expects the end again after a seek to the same offset, which no request shows.
Any other reader pays it in each fetch, so Sarama, kafkajs and kafka-python cost a gateway messages in proportion to their owners. That is the price of a right answer for a client that wants every partition in every response.

An owner is waited for only if it has answered since it was last waited for, so a stalled one still holds up one fetch at most.

**A wrong guess.** We first took a check's answer as enough to end a fetch that doesn't wait. A check carries no records, so such a fetch could return empty beside a higher end. It now polls once more.

No speeds were measured for this change.

## When the owner has not answered

These verdicts come from the clients' sources.

| option | verdict |
| --- | --- |
| Hold the fetch until the owner answers. | One stalled owner would stop all of a reader's topics, and Sarama's heartbeats behind the fetch. |
| An error for every reader. | kafkajs drops the whole response and rejoins its group, at each fetch of an outage. |
| Leave the partition out for every reader. | Java's client drops the response, and a plain reader may take the gap for a broken server. |
| **Leave it out for librdkafka and whatever may be kafkajs, and give the others an error.** | Chosen, as `Unconfirmed`. Neither states an end, so a wrong guess at the client costs only time. |

An error costs Sarama 2 s, so a fetch now also waits for an owner that is new to it, has a backlog or is just taking the partition over. A slow owner would be too late again at each of Sarama's returns, so it then gets a turn of its own.
