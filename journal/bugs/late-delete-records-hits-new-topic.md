# A late DeleteRecords deleted records of a new topic with the same name

Status: fixed.

**Who found it.** An independent tester of the ordering of late requests. The previous build had it too.

**How it showed.** A client's deletion up to offset 8 was held up on its way to the owner. The client repeated it, deleted the topic, created it again and appended ten records.
The first attempt then arrived, and eight of them were gone.

**The cause.** A deletion up to an offset counted as harmless when repeated, which holds only within one life of a topic. Only the controller knew that the life had ended.

**The fix.** It is that of [the late edit](late-edit-hits-new-topic.md). A node refuses a DeleteRecords if, since its connection began, the same client has deleted records of that partition over another connection,
to any node, and anybody has deleted the topic.

Reading the code showed a second loss. A gateway turns the end into an offset, so the owner didn't know that a request which had reached one gateway late was a deletion to the end,
and let it act after its repeat through another gateway. The gateway now marks such an offset with a tag. If the owner takes the client's connection for one that was given up, it says so, and the gateway closes that connection, so that the next attempt is a new one.

**What it costs.** Each DeleteRecords sends one small message to every other node.

**The tests.** `LateChangeIT.changesThatWereRepeatedTouchNoLaterTopicWhoeverDeletedTheFirst` and `changesThatComeLateThroughOneGatewayUndoNoneThatWentThroughAnother` failed without the fix, and pass with it.
The tester's script is clean, with and without its trigger.
