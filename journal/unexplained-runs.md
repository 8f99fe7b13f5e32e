# Runs that are still unexplained

| what was seen | what was tried |
| --- | --- |
| After a power failure with retired nodes, a librdkafka consumer read all records, but one topic had no end for 15 s. | The same script was played three more times, side by side, and every topic ended. librdkafka reports an end once, when a fetch's high watermark equals its position. Whether that answer or that report was missing isn't known. Twelve more power failures were each followed by twelve readers of 48 topics, and the slowest had every end after 3.1 s. |
| A healthy node among 400 was evicted 3 s into [the read-back](runs-at-scale.md), and eight more while two such clusters were founded. | `FailureDetector`, `HotNodeDetector` and `SurgeDetector` were read, and no fault was found. A founding cluster's nodes now get the whole grace. Other read-backs saturated their machines and [had such evictions too](bugs/kb32-healthy-nodes-evicted.md), which is the likeliest cause. That size can't be run on one machine, but the crowded run below evicted three of 24 healthy nodes, two for stalled logs and one after 1.5 s of silence. |
| `slow-gossip.yaml` had waits of 7,176, 524 and 713 ms against a limit of 300. | It was run once more, on 32 cores at a load average of 160 to 340, and kept every promise. Appends waited for 24 s before the first split, and less during and after the splits. So a busy machine is enough to cause such waits, as [was inferred](route-versions.md#why-slow-gossip-missed-its-limit). That it caused the three isn't proved. |
| In one run of [the record of every client](record-of-every-client.md), nearly all appends waited for 33 s. That was as long as a node with a store member was frozen, 10 to 15 s after another node's restart. | The run kept no logs. A replay of the first of its two such freezes cost 7 s. Freezing it before the restarted node's store member had rejoined made half the partitions wait out the freeze, twice in two runs, since the store had no quorum. Freezes 1.8 to 12 s after the restart cost 4.5 s at most. So a slow rejoin would explain it, which isn't proved. |
| In `lab/upgrade.sh dd0c27e 1` on commit 730f4694e, one of six `PartitionedTopics` clients finished no round for 60 s. A round creates, writes, grows and deletes a topic, and took it 8 s on average. Three of the four nodes ran the new build by then, and the fourth and its gateway still ran dd0c27e. | Only the logs were read, and none names its topic then. The load average was about 330, and a node had just been killed, and evicted once more on its return. The other such client of that gateway was served. This one was served in the next step, which restarted a store member, before its gateway was upgraded. The lab doesn't record which call it was in. |
