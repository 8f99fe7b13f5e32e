# The gateway

## The problem

A stock Kafka client can't hold the ring. When an owner freezes, the client waits for its own request timeout, and no other node can
interrupt it. At a split it is refused and has to look up its leaders again. And a thousand producers send a hot owner a packet for
each append, which is what overloads its machine.

A process in between can solve all three, if it can be killed at any moment without harm. So the gateway is only a client of the
owners. It stores nothing, numbers nothing, and acknowledges only what an owner has acknowledged.

It reuses a node's Kafka port in front, with its limits on memory, and the Java client's connections behind, with their search for a newer
ring. Only the routing in between is new.

## Keeping a topic's order

A producer may have five requests in flight, and the path can change between any two of them.

| option | verdict |
| --- | --- |
| Pass refusals through, and let the producer retry. | Simple, but a split is then news again, and a producer with `retries=0` loses records. |
| Pipeline, and rely on the owner's sequence check, as Cleave's client does. | That does nothing for producers that aren't idempotent. The gateway would also have to tell the out-of-order errors that it caused from real ones. |
| **One attempt at a time for each connection and topic, which carries all their waiting batches.** | Chosen. An owner settles one request's batches for a topic together, so nothing can overtake. |

The price is that a batch may wait for one earlier round trip. An idempotent producer's batches [now join the attempt under way](worst-second.md#the-gateways-one-attempt).

`AppendRouterTest` runs 2,000 seeded histories of moves, lost answers and late requests, and checks every answer against what was stored.

### What we got wrong

We thought that giving up on a batch was harmless, since the error is one that producers retry. Then a flood of 60 librdkafka
producers at a stalled owner ended one of them with the fatal error "rewound sequence number". The debug log of a second run showed this
sequence. The gateway had given up on a batch, the owner came back, and the batches behind it in the socket were passed on. The owner called
them out of order, and librdkafka answered by raising its epoch and renumbering everything unacknowledged. If the first batch had been
stored after all, it would now be stored twice. The gateway therefore remembers what it gave up, and refuses the followers too
(`SequenceGaps`). Two more floods had about 2,700 such failures each, no out-of-order error, and exactly the records that were sent. We
never reproduced the fatal error itself, so we can't be sure that this was its whole cause.

## Sharing one request

Many clients' batches travel in one request, so one client must not be able to spoil it.

- A node limits what a whole request may decompress to. A batch that is refused as too large in a shared request is tried once more alone.
  Checking batches in the gateway as well would have decompressed everything twice.
- Kafka's message classes keep topics in a hash table that takes cubic time with repeated names, and a shared request repeats names all
  the time. The gateway reads responses into a list.
- A node words some refusals differently for stock producers, which it recognises by their naming no ring version. The gateway does name
  one, so a tagged field asks for that wording.

## A stalled owner

Requests hold memory until they are answered, so a few producers with large batches for a stalled owner could fill it and stop everybody.
A budget for each owner doesn't work, because one request has batches for many owners and is admitted before it is parsed. Instead, when half of
the memory for whole requests is held, the batches for silent owners fail at once.

In the floods above, the gateway ran with `--small` and a heap of 256 MB. An owner and both coordinators were paused, so nothing failed over.
The 60 producers offered that owner 324 MB, and 60 consumers then joined. Another producer's longest wait was 140, 201 and 316 ms in three runs, on
a machine that other work had overloaded.

A producer's own connection is still answered in order. Advertising several brokers at one address would spread its topics over several
connections, but only a broker for each owner would isolate them, and then a split would be news again. We kept one broker.

## Fetches

A consumer's topics have many owners, whose long polls end at different times. Waiting for all of them would let one stalled owner stop
the consumer, and cancelling the others would cost a request at every owner for every record. So the polls stay open, and their results wait in
the gateway for the next fetch. They are only a cache, which is what lets the gateway bound them: it can drop any and ask again.

A cached high watermark could tell a reader that it has reached the end when it hasn't. So an answer without records gives one only if a
poll that was sent after the fetch arrived has confirmed it.

Each consumer has its own sessions at the owners. Shared sessions would save connections, but would tie a fast reader to a slow one's offsets.

## Deletions

[The controller](deleting-topics.md) relies on a request being younger than its connection. A plain proxy breaks that: paused with a
deletion in its socket, it would later open a new connection and delete the topic's next life.

| option | verdict |
| --- | --- |
| Connect to the controller for every client, before answering it. | A stalled controller would hold up everybody. |
| Send the client connection's age along. | That trusts clocks for safety. |
| **Keep one spare connection, and give it to the first client that deletes and connected after it.** | Chosen. The controller's proof holds unchanged. Any other client had to connect again. |
| **Also keep stamps that the controller gave before a client connected.** | [Added later](bugs/rdkafka-not-controller.md), for a client whose spare another has taken. |

## Tokens and certificates

A token of the gateway's own would give every client the gateway's rights. So the gateway keeps one set of connections for each token that
clients show. Batches are gathered only within a token, which is enough for a gateway beside one application.

The first version used a server's certificate, which would have made every application's machine a full member of the cluster. A
gateway's certificate is now good only for serving.

## Measurements

All of these come from single runs on a 32-core machine with a load average of over 100 from other work. They show orders of magnitude
and CPU time, and say nothing about the limits on latency.

| run | result |
| --- | --- |
| An owner is paused for 40 s under 1,000 appends a second, with stock Java clients connected directly. | The worst wait after the pause was 31.6 s. |
| The same, at the same time, through a gateway. | 2.6 s. |
| `stock-clients.yaml` | Every promise was kept, with 2.4 million appends and no error. The worst wait was 1.2 s, and the median 63 ms. The gateway used 0.22 cores for 20,000 appends and 8,000 reads a second. |

## Everything through gateways

The rival to relays for hot owners is to send every append through a gateway on the producer's machine. Commit `668b723` let the lab do that:
the gateway showed Cleave's client a ring in which it owned everything. It [lost to relays](relays.md#the-two-designs), and was removed in `78f4580`.
