# Three runs that are still unexplained

| what was seen | what was tried |
| --- | --- |
| After a power failure with retired nodes, a librdkafka consumer read all records, but one topic had no end for 15 s. | The same script was played three more times, side by side, and every topic ended. librdkafka reports an end once, when a fetch's high watermark equals its position. Whether that answer or that report was missing isn't known. |
| A healthy node among 400 was evicted 3 s into [the read-back](runs-at-scale.md), and eight more while two such clusters were founded. | `FailureDetector`, `HotNodeDetector` and `SurgeDetector` were read, and no fault was found. A founding cluster's nodes now get the whole grace. Other read-backs saturated their machines and [had such evictions too](bugs/kb32-healthy-nodes-evicted.md), which is the likeliest cause. It can't be repeated on one machine. |
| `slow-gossip.yaml` had waits of 7,176, 524 and 713 ms against a limit of 300. | It wasn't run again. [The earlier inference](route-versions.md#why-slow-gossip-missed-its-limit) of a busy machine stands unproved. |
