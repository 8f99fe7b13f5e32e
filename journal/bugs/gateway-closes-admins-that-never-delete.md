# A move of the controller shows to librdkafka's admin clients that never delete

Status: open.

Known issue: A move of the controller closes a librdkafka admin client's idle connection to a gateway or to the controller if it has ever changed a topic, even if it never deletes one.
Its error callback is then told of a disconnection, or that all brokers are down. The client connects again by itself, and nothing is lost. Only a call that is sent in that very moment can fail. Don't treat those reports as fatal.

**Found by** an independent tester of [the fix for refused deletions](rdkafka-not-controller.md), which caused it.

**How it showed.** 45 clients of librdkafka 2.0.2 created topics or edited settings through a gateway, while the controller moved 12 times. Their error callbacks got `_ALL_BROKERS_DOWN` 529 times and `_TRANSPORT` 162 times.
No call failed. Before that fix they got no report.

**Cause.** A connection from before the move may not delete, and librdkafka shows that refusal to its caller. So a gateway closes every such connection that has changed a topic, in case it should delete later (`Deletions.retire`).

**Why it is open.** A gateway can't know who will delete. Closing only those that have deleted before is a small change, but a connection's first deletion after a move then failed in 5 of 5 tries, and a failed call is worse than a report.
Avoiding both needs the old controller to pass on the names that it has deleted, which wasn't built, since it [would let an abandoned deletion act](rdkafka-not-controller.md).

**Tests.** `LateDeletionIT.aMoveOfTheControllerIsHiddenFromAGatewaysClientThatNeverDeletes` is expected to fail.
