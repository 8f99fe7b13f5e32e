# A stock client's late change can act if nothing shows that it was given up

Status: open.

**Who found it.** It is what was left of the known bugs about late changes, late creations and a deletion that nobody repeats, after [late requests were ordered](../../docs/internals/late-requests.md).

**What has been closed since.** A repeat now counts over any connection, and after any restart or move, since it is kept in [the record at the owner](../ordering-at-the-owner.md). Before that, these were closed in the design that it replaced, whose classes are at commit 5ad369d:

- A repeat that was answered "no such topic" now keeps the first attempt from the topic that is created next.
- A flood of changes or commits made a node forget what protected others. What it forgets now counts against the same client's older connections, whose next change is refused once.
  Topics, members and offsets are remembered apart, 65,536 of each, so a large group is refused for nothing that others do.
- Nodes told each other of changes without waiting, so a late request acted if the news was held up too. A change to topics now waits until every live node has heard of it, and all agree on who is live (`Announcer`).
  A node that has just been admitted has missed news, and refuses edits and deletions of records on its older connections.
- A node told the others of only the first 4,096 settings or partitions of a request. It now tells them all, one message after another.
- What a node knew of gateways' clients didn't move with a partition. Now every node is told when such a client's connection takes something over, and the eldest node tells each newcomer what it knows.
- A client's connection to a gateway outlasted a restart of all nodes. On real processes its held edit then put an old retention back, and its held deletion hid an acknowledged record.
  A node now knows since when its knowledge is whole (`Horizon`), and refuses both on a gateway's older connections. The eldest node passes its own date on to each newcomer, so a rolling restart causes no such refusal.
  A newcomer also takes any topic for deleted before its admission, which stops a repeated deletion of records up to an offset.
  So after a rolling restart, of two older connections to a gateway with one `client.id` that make the same deletion of records, the second is refused once. A tester saw that in 6 of 6 tries.

**What that cost.** A stock client's creation, growth, edit or deletion of records takes one more round trip to every live node, and a topic's deletion two. While a node is silent they wait for its eviction.
If none comes, because only the link between two nodes is cut or no coordinator is at work, they fail after 10 s. Appends, reads, groups, and topics that are created by a write don't wait.
A gateway's consumer costs a message to every node for its connection's first join and commit. Nodes of earlier builds don't answer the new messages.
After a restart of all nodes, a gateway's older connection [has its next edit or deletion of records refused](admin-refused-after-failover.md).

**Why the rest can't be closed.** Take two runs. In one, a client connects, sends a change and gives up, and something on the way keeps the change and the hang-up. In the other, the client connects and is idle.
Others then do the same things in both. Now the first run's change is delivered, and the second run's client sends the same one. Every server has received the same bytes at the same times, so it must serve both or refuse both.

It could tell them apart only by something that the client sends afterwards. Kafka's protocol has no question that a server can put, and librdkafka and kafka-python send nothing more until they have an answer, which they give to their caller.
Sending a part of the answer and awaiting TCP's acknowledgement doesn't help: any proxy acknowledges it, and a proxy is what held the requests in the testers' runs. So for those clients, refusing both is an error for a healthy caller
whenever another client has touched its topic. We refuse where the same client is seen to have gone on.

We tried refusing both for Java's AdminClient alone, which asks again unseen. It did stop that client's late edits, also through a gateway. But a client with `retries=0` looks the same and shows the error,
and a tester's two healthy operators had their edits refused. So we took it out again.

Nor can "to the end" be bounded by what the connection can have known. In the second run the caller means the present end, and would be told of a deletion that left records behind. A repeat is no proof either, since it can be held up in its turn.
Refusing Metadata would close producers' connections, and a producer that is still running may create its topic again anyway.

**What is left of a connection's opening** is in [another bug's file](paused-gateway-misdates-backlog.md).

**What we ran.** With the link from one node to another cut, edits at both were confirmed before the fix, and failed after 10 s with it. With a third node paused, an edit took 1 s.

**The tests.** `StockSimulationTest`, `LateTopicChangesTest`, `LateGroupChangesTest`, `MovedGroupIT` and `RestartedNodesIT` show what was closed. `LateChangeIT.anEditThatNobodyRepeatedIsServedAtAnotherNode` and `LateTopicChangesTest.aDeletionToTheEnd…` show what is left.

**On Kafka.** An unrepeated deletion to the end hides newer records on a real Kafka 4.4 too, as `RecordsOracleIT` [shows](../playing-against-kafka.md). So the rest is [documented as the clients' behaviour](../../docs/reference/client-faults.md#late-requests).

It is still a broken promise. No split or move sets it off: it takes a network that holds a request along with its hang-up.

**The undo.** The hidden records are still on disk, so from level 6 on a partition remembers its start from before its last deletion to the end, and `cleave topic undelete --emptied` goes back there.
Going back to the oldest record on disk would have needed no stored number, but would have made no deletion final. A compacted or long-lived topic has no undo, since a deletion drops its archive, and keeping that would free no disk.
`UndoneEmptyingTest` and `LateChangeIT.anOperatorGetsBackWhatADeletionThatNobodyRepeatedHasHidden` show it.

Known issue: A change that the network holds up, and that its client gives up without repeating it, can act later. A deletion of records "to the end" then hides newer ones, which `cleave topic undelete --emptied` gives back unless the topic is compacted or long-lived. No server can tell it from a new request. Repeat a change that has timed out, and delete up to an offset.
