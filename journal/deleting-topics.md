# Deleting topics

## The problem

A deletion goes unanswered. The client asks again, hears that the topic is gone, and writes to the name. Then the first
request arrives, and destroys acknowledged appends. [The audit](audit.md) found it with our client and a frozen node. Stock
clients were left open to it, and so was any request that is delayed while the owner stays the owner.

It can be held up in two places: between the client and a node, and between that node and the topic's owner. A stock
request says only a name, and nothing of its age. A frozen node reads it after waking, so looking the topic up at that point
finds the new one.

## Options

| | why not |
| --- | --- |
| An id for each life, stored with the topic | Stock clients delete by name, so it covers only the second leg. It also adds bytes to every topic in every split. |
| Honour the request's timeout | Nobody knows when it was sent, and it would trust clocks. |
| Refuse once, and accept what follows on that connection | librdkafka doesn't retry a deletion, so every ordinary call would fail. And a request that is read after the refusal may have been sent before it. |
| See whether the client has hung up | Behind a cut cable it hasn't, as far as the node can tell. A client may also give up and keep its connection. |
| The owner refuses names that were deleted before | It can't order its deletions against a connection to another node, so a command-line tool could never delete a name twice. |
| Tell every node of each deletion | 400 messages, and any silent node holds up every deletion. |

None of these was built.

## What we chose

One thing is known about a request: it is younger than its connection, because clients wait for ApiVersions first. So is
its retry. If no retry can have been confirmed since the connection began, the request is safe. For one process to know
that, all deletions must pass through it, and Kafka's clients already send them to the node that Metadata calls the
controller. Ours is the owner of the name `controller`, so it is chosen, fenced and replaced like any owner.

1. The topic's owner **marks** it with a random number. The mark is in memory only. A new life has none, nor has a new
   owner's copy, so it serves as the id of a life and costs nothing in the log or in a split. It takes 8 bytes of heap.
2. The controller proves by a log write that it has been the controller since the connection began, and checks that no
   other connection has deleted the name since then. "No such topic" counts as a deletion, since it ends a retry as well.
3. The owner deletes the topic **if it still has the mark**. If not, it all starts again.

Suppose that the marked topic began after a confirmed retry. That retry was sent after the connection began, and passed
step 2 before the marking. If it did so here, the check sees it. If it did so at another controller, the proof fails. A
retry on the same connection is answered only after the first request is, and by then that has marked all it ever will.

A doubted request gets `NOT_CONTROLLER`, and its connection is closed, since only a new one shows what was sent afterwards.
The controller remembers 65,536 names. What it forgets counts as a deletion of every name, so forgetting can cause a
refusal but never a loss. No clock is involved.

## The price

- A deletion takes three log writes in turn instead of one, and waits while the controller fails over. Appends are untouched.
- Stock admin clients send creations to the controller too, where they used to go to any node.
- librdkafka shows the refusal to its caller, who must call again.

## What can't be closed

- **That refusal.** On a connection that was open while somebody else deleted the name, a delayed request and a new one are
  the same bytes at the same moment. Any server must refuse both or risk the loss.
- **A client that sends a deletion before it has had any answer on the connection**, which is impossible with security on.
  If the very opening of that connection reaches the controller only after the retry, it looks just like a new client's.
  Such a client is still covered if the connection was accepted in time.
- **A deletion that nobody repeats** may act at any later time, on whatever then has the name. So may one that a caller
  makes twice at once, or that another client still retries: a retry on a new connection is a new request.
  We looked for a bound on that time. All that is known of a request's age is its connection's, so the controller would have
  to refuse every deletion on an old connection, and librdkafka would show each such refusal to its caller. The caller would
  gain little, since it still couldn't tell whether the topic had gone without asking again. So we left it.

## How it is tested

`LateDeletionIT` stages it with real processes: a stock admin client and a frozen node, and requests that come late on an old
connection. In the simulator, each topic's spent deletions keep arriving again, through splits and failovers. The audit has
stock admin clients that give up early, and then write to the name.

| on 16 shared cores, with data in memory | before | after |
| --- | --- | --- |
| `LateDeletionIT`'s four late deletions | all carried out | none |
| the audit, seed 21, 100 s of faults, one run each | 5 topics lost an acknowledged append | passed |
| names that the stock admin clients deleted and wrote again in that run | 2,799 | 1,723 |

The lower count is probably the price above: a fault at the controller or at the owner now holds a deletion up.

With the owner's check of the mark taken out, the simulator fails. librdkafka 2.0.2 was tried by hand. It deleted one name
three times over one connection and three times over new ones. Its first connection was then refused once, and its next call
succeeded. Clients other than these three weren't tried.
