# Clients of one token can keep each other's large requests waiting

Status: partly fixed.

**Found by** the developers who [shared memory out by token](kb27-one-token-holds-the-memory.md).

**Cause.** A token's clients have one queue for its share, and without security all clients have one.

**Fix.** A fetch that has waited for 2 s is now answered early if others need the memory that its request holds. Stalled requests and unread responses already lost their connections after that time.
With real processes and twelve long polls of 8 MB, an append of 200 kB with the same token was still waiting after 25 s before the fix, and waited 6 s at most with it.

A token's machines also take turns for the memory of requests. So however many connections of one machine stall, a client on another waits only for those that hold the memory, and for one more.

A request that waits for its turn is read meanwhile, into memory that is taken only as bytes come, and begins as soon as it is whole ([the decision](../full-links.md)). So it passes stalled ones of its own token and address.
Those show themselves while they wait, and about a hundred are closed at a time instead of four.

One machine may hold only three quarters of what the others have left of its token's memory for responses, so its unread ones keep no other machine waiting. A fetch that expects at most 32 KiB doesn't count against that, so a reader at its topics' ends goes on even there.
When a stalled connection is closed, its machine's newest request or fetch goes first every other time. So one that comes after a crowd of stalled ones waits for the first of them, and not for all.

**Cost.** One machine's large fetches begin to wait a quarter sooner. While that memory is short, readers repeat long polls every 2 to 3 s. Early reading takes up to 16 MiB more.

**Why the rest stays.** A server can't tell apart clients with one token on one machine, since a client can open any number of connections. A response has to be built before its reader can show itself to be stalled.
So with bounded memory, enough connections that read nothing always delay the next large fetch. A small first response would only make them read that one. Connections that really send megabytes before they stall can still fill the memory for early reading, too.

**Test.** `TokenSharesTest.oneMachinesUnreadResponses…` and the three after it, `aFetchThatHasWaitedLong…`, `aClientOnAnotherMachineWaits…` and `aRequestThatComesQuicklyPasses…`, which failed without their fixes, and `oneClientsUnreadResponsesKeepTheFetchesOfItsTokenWaiting`, which is expected to fail.
The heap of a small gateway has [a file of its own](sessions-fill-small-gateway.md).

A real Kafka 4.4 has no limit on that memory by default. With one, a single stalled request kept another client waiting for all of the 9 s that it was watched, as `KafkaFaultsIT` [shows](../playing-against-kafka.md).

Known issue: connections that stall in large responses or requests keep other large ones of the same token and machine waiting, for about 2 s, or for as long as new ones keep stalling. No server can tell those apart. Give clients that you don't trust tokens of their own.
