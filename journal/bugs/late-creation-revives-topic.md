# A late CreateTopics brought back a topic that another client had deleted

Status: fixed.

**Who found it.** An independent tester of the ordering of late requests. The previous build had it too.

**How it showed.** A client's CreateTopics was held up. The client repeated it and was answered, and another client deleted the topic. The first attempt then arrived, and the topic existed again, empty.

**The cause.** A creation yielded only to its own client's deletion.

**The fix.** It is that of [the late edit](late-edit-hits-new-topic.md). A node refuses a creation if, since its connection began, the same client has asked any node for it over another connection, and anybody has deleted the topic.

**What it costs.** Each CreateTopics sends one message to every other node, with 8 bytes for each topic. Creations also take room among the last 65,536 changes that a node remembers.

**The test.** `LateChangeIT.aCreationThatWasRepeatedRevivesNoTopicThatAnotherClientDeleted` failed without the fix, and passes with it. The tester's script is clean, with and without its trigger.
