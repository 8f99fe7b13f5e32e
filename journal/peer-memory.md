# What a process keeps for its peers, and who gives a starting node its table

## The problem

In a full restart of 1,000 nodes, three of the five nodes in `cluster.peers` died with `OutOfMemoryError` at 512 MB of direct memory. The guess was that they
were sending the table to everybody at once.

The table was already encoded once and shared, so that looked unlikely. But Netty copies a heap buffer off the heap when it is written to a socket, once for each
socket, and keeps the copy until the kernel has taken all of it. The only limit was 8 MB for each link. A test that sends one message of 8 MB to 64 peers that don't
read took **540 MB** of direct memory, in a second (`PeersTest.newsForManyPeers…`).

Reading the start showed two more wastes. A node refuses every table until it has checked the store, but it asked a peer for one each second meanwhile. And it loaded the whole table
from the store four times a second, only to refuse that too.

## What was chosen

- **A link keeps the shared array, and feeds its socket in parts** (`Link`). A part is up to 1 MB, as before, while all sockets together hold under 16 MB, and 16 KB beyond that. The same test now takes under 64 MB.
- **Each direction has a budget of 64 MB for all connections** (`Backlog`). A message without room is dropped, as any message may be. Messages of up to 16 KB always pass, so heartbeats do. A connection that has stood
  still for a second is closed to make room, since otherwise eight frozen peers would keep it all.
- **Arriving frames go straight into their array** (`FrameReader`). They were gathered off the heap first, up to 64 MB for each connection.
- **Long answers spread down a tree** (`Helpers`). A process sends about 10 MB of them a second, and at least eight at once. It passes further questions to the processes that it has just answered, which do the same. In the
  simulator, 1,000 nodes that all ask one process for a table of 16,384 partitions get it once each, and nobody sends more than 50.
- **A starting node asks only once it can use the answer.** It gives its peers a random head start on the store, of up to 3 ms for each of `cluster.nodes`.
- **A process remembers commits up to the table's own size,** and not only 4,096 changes. One large commit would otherwise make everybody fetch the whole table.

## What else was considered (argued, not built)

| option | why not |
| --- | --- |
| one direct buffer that all sockets share | TLS still makes a copy for each, and it bounds nothing else |
| telling the asker whom to ask instead | it costs a round trip, and the helper may not have the table yet; a passed question follows the table on the same connection |
| dropping the newest message and closing nothing | a few frozen peers would block every hand-over |
| closing the slowest connection whenever room is short | connections that all move slowly would keep closing each other |

## Wrong guesses

- That a passed question can't overtake the table. On one TCP connection it can't, but the simulator's network reorders, and most askers were left without a table. A helper now keeps a question that it can't answer
  yet, for up to a second. That also covers a link that was made again in between.

## Limits

An older version drops a passed question, so during an upgrade an asker may have to ask again a second later. The messages that wait for the I/O thread have [a bound of their own](bugs/queued-messages-unbounded.md).
