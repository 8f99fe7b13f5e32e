# A stranger ended a small gateway through its metrics port

Status: fixed.

**Found by** a review of the bounds on the remaining requests, by reading and then with real processes.

**How it showed.** 500 connections without a token each sent 4,000 empty headers, and a gateway with 256 MB ran out of heap. Bodies in pieces of one byte, each padded
to 4 KB, took it to 1.5 GB outside the heap. Reading showed three more: unread responses were bounded only by their number, a viewer could fill the queue for workers so that an operator was refused,
and questions were still worked on after their callers had gone.

**Cause.** Netty bounds the bytes of a head and not its objects, and keeps the buffer in which each piece of a body came. The queue was first come, first served.

**Fix.** `FewHeaders`, `BodyReader`, `UnsentResponses` and `CallQueue`, for every HTTP port. A GET whose caller has hung up is skipped.

**Cost.** A request with over 100 headers gets the status 400. When a port has 32 MiB of responses unsent, the oldest lose their connections.

**Test.** `HttpLimitsTest`, whose five cases failed without the fix. Under both attacks at once the gateway now had 23 MB of live heap and 350 MB in all.
