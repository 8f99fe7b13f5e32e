# Clients of one token can keep each other's large requests waiting

Status: settled.

**Found by** the developers who [shared memory out by token](kb27-one-token-holds-the-memory.md).

**Cause.** A token's clients have one queue for its share, and without security all clients have one.

**Fix.** A fetch that has waited for 2 s is now answered early if others need the memory that its request holds. Stalled requests and unread responses already lost their connections after that time.
With real processes and twelve long polls of 8 MB, an append of 200 kB with the same token was still waiting after 25 s before the fix, and waited 6 s at most with it.

**Cost.** While that memory is short, readers repeat long polls every 2 to 3 s.

**Why the rest stays.** A server can't tell one such client from many, since a client can open any number of connections, and can give its requests any size. Each connection has to be given
memory and some time before it shows itself to be slow. So with bounded memory, enough connections always delay the next one. Shares by address would help only against clients on other machines, and were not tried.

**Test.** `TokenSharesTest.aFetchThatHasWaitedLongIsEndedOnlyWhenAnotherRequestNeedsItsMemory`, which failed without the fix, and `oneClientsStalledRequestsKeepAnotherOfItsTokenWaiting`.
The heap of a small gateway has [a file of its own](sessions-fill-small-gateway.md).

**How it was settled.** A real Kafka 4.4 has no limit on that memory by default. With one, a single stalled request kept another client waiting for all of the 9 s that it was watched, as `KafkaFaultsIT` [shows](../playing-against-kafka.md). So it is [documented as behaviour](../../docs/reference/client-faults.md#waits-and-addresses), and the tests assert it.
