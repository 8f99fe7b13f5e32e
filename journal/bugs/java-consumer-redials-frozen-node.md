# Java's consumer can dial a frozen node many times before it asks another

Status: open.

**Found by** `FrozenOwnerIT.clientsGoOnWhileTheOwnerIsStillFrozen`, whose consumer once read nothing for a minute although the heirs were serving within two seconds.

**Cause.** That run had no log of the client, so its cause is inferred. In later runs the log shows it dialling the frozen node after each timeout, and asking no other node meanwhile, so no server can help it.
Its waits before a reconnection and before a request for metadata both grow to about a second. That their jitter then decides is inferred from the times.

**What was changed.** Only the test, whose consumer now has `retry.backoff.max.ms=100`. Its fault, limit and assertions are the same.
These are the consumer's timeouts in each of 14 runs.

- With the default: 2 2 2 2 2 3 3 4 5 5 6 6 10 11.
- With that setting: 2 2 2 3 3 3 3 3 3 3 3 3 3 3.

**A wrong guess** was the test's pause between polls. The client also stayed with the frozen node when it had a whole second for asking.

Known issue: a consumer with default settings still behaves so. This wasn't run against Kafka. `JavaRedialTest`, which is expected to fail, shows that the client prefers a node that it is dialling to any other.

**Why no server can fix it.** While it redials, the client has no request for metadata open at any running node, and the protocol lets a server say nothing unasked. Its coordinator's answers name no leaders.
A home node wouldn't help, since that can freeze too, and is then certain to be its only connection.
