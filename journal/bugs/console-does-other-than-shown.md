# The console did other things than it showed

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** A double-click aborted two splits. Start planned again, and so could differ from its preview. An old dialog turned the policy on again, and a second Start hid that the first had begun. Finding a topic showed one place, even for a missing topic. Groups counted as topics, the verdict never looked old, and a wrong field only disabled Start.

**Cause.** Each action was made from the state at the click, and not from what had been shown.

**Fix.** Start sends the preview's cuts, nodes and neighbour. For that, `to` may name the child that stays. The policy's dialog takes its basis before it reads the policy. Second clicks are dropped. `/v1/holders` lists a topic's places, and nodes report their groups apart from their topics.

**Three more, found in dd0c27e.** A paced split showed 100% and then waited for 16 s, since its plan counted topics, while its pace also counted groups and tombstones. Both now use `ItemMap.topicCount`.
A merge went to its neighbour's heir, whatever the preview had shown. It may now name the node, and is refused if the neighbour isn't there. A group without commits had a lag of 0, and now has an unknown one, as in `cleave group describe`.
`SlowCopyTest`, `RequestsTest` and `GroupLagMonitorTest` have those cases.

**Five lesser ones** are fixed too. A client's token locked the tab out. A long-held split had no card when it ended. A slow Start closed another partition's dialog, and a refused one hid the plan that the next press would run. A deleted topic looked like an outage.

**Two are left.** The groups' panel can miss or double groups for seconds around a failover, and offline partitions' last rates count as current.

**Tests.** `ConsoleSlipsIT` has a case for each, in the browser.
