# An edit that was said to have changed nothing took effect

Status: fixed.

**Found by** an independent tester of the core, in a recorded history with node faults.

**How it showed.** An edit of `retention.ms` was answered `LEADER_NOT_AVAILABLE`, with the words "nothing was changed", and then took effect. We repeated it with 48 editors at a topic's owner, while the two other nodes were paused.
Nineteen edits got that answer, and took effect when the nodes went on.

**Cause.** A node sends an edit to a silent owner again, under the same id, and takes the first answer that comes. An owner whose log has stalled refuses the second copy at once, while the first has been carried out and waits for the log.
The node remembered attempts that had ended without an answer, but not such copies.

**Fix.** An order that has been sent twice is in doubt (`TopicDirectory`). Any refusal of a creation, growth or edit that is in doubt is reported as `REQUEST_TIMED_OUT`. Until now that held only for some kinds of refusal.

**The same mistake elsewhere.** We read every path that repeats a change. These were found by reading, and all but the last are shown by the tests below.

| where | what it said | now |
| --- | --- | --- |
| A gateway repeated a commit or a deletion of offsets. | The repeat's refusal, such as `ILLEGAL_GENERATION`, although an earlier attempt may have been stored. | `REQUEST_TIMED_OUT` (`EarlierAttempts`) |
| A node was deposed with a change to a group's offsets in its log. | `NOT_COORDINATOR`, which a gateway took for a refusal. A deletion of a group could then end in `NON_EMPTY_GROUP` with the offsets gone. | It hangs up on a gateway or Cleave's client. |
| Cleave's client repeated a creation, deletion or commit. | Only the last refusal. | The message adds that an attempt may have taken effect. |
| A command repeated an order to the coordinator. | Exit code 1 if the repeat was overtaken, or its token had been revoked. `token add` then deleted the files of a token that might be valid. | Exit code 4, and it says why. The files stay. |
| The lease holder refused a repeat whose subject had had an order since. | `conflict` or `unknown`, which the documents say holds for every attempt. | `overtaken`, which doesn't. |
| A holder lost its lease between a change and the answer. | It passed the call on, so the change was made again, or refused for its own effect. | 503, saying that the change was made. |
| Kafka's admin client repeated a request of `cleave topic create` or `delete`. | "Already exists" or "nothing was changed", with exit code 1. | Exit code 4. A creation is tried out first, so a topic that was there before still gives 1. |
| The JDK sent a POST again when its connection broke. | The copy's refusal, and the copy wasn't marked as a repeat. | It is told not to. |

Appends, deletions of records and the controller's deletions of topics already kept track of their attempts.

**What stays as in Kafka.** For a change to a group, `NOT_COORDINATOR` and the other errors that clients retry leave the outcome open. A stock client that repeats a request by itself reports the last attempt's answer.
A repeated LeaveGroup is told that the member is unknown, and a repeated deletion that there is no such topic. Those answers are true.

**What it costs.** Some refusals become timeouts after a fault, and the caller meets the refusal when it asks again. `cleave topic create` takes one more request, and exits with 4 if somebody else creates the topic between the two.

**Tests.** `StalledEditIT` and `LostAnswersIT` use real processes. The others are `TopicDirectoryTest`, `EarlierAttemptsTest`, `DeposedCoordinatorTest`, `UnconfirmedAttemptsTest`, `LateOrdersTest` and `LateAdminCallsTest`.
