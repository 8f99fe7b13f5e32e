# Three commands took a mistake without a clear word

Status: fixed.

**Found by** independent testing of 3aceeb6, as leads that were each seen once.

| what happened | cause | now | test |
| --- | --- | --- | --- |
| `cleave status` exited with 0 although its output couldn't be written. | Nothing checked the stream. | It fails. | `FirstStepsIT` |
| `--admin https://HOST:9640` ended in a stack trace. | The scheme was taken for a part of the host. | It says that this is not `HOST:PORT`. | `CleaveTest` |
| `token add --prefix a.,b.` made the one prefix `a.,b.`. | The option takes one prefix. | The command says so. It can't refuse, since a topic's name may have a comma. | `TokenLimitOptionsTest` |

A fourth lead was that Kafka's Streams resetter didn't find the feed of an unlisted family. Such feeds are [listed now](../narrowed-promises.md#contradictions). The resetter has been played since, and worked. No test runs it.
