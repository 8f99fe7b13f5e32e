# Limits that locked stock clients out

Independent testing of 5ad369d found three limits that no client can learn, and that each showed only as a closed connection.

## The list of all topics

Sarama and aiokafka ask for all topics as they start, and `kafka-topics --describe` searches that list. Above 250,000 topics the node hangs up, since Metadata can't say that a list is partial.

| option | verdict |
| --- | --- |
| Raise the limit. | Two million topics are over 100 MB for each client, every few minutes. That is Sarama's limit for a response, and no client would keep up. |
| Give an empty or a short list above the limit. | A pattern consumer would drop its topics in silence on the day that somebody else's topics cross the threshold. |
| Give a short list only to clients that seem to be starting. | Sarama's admin client sends the same request for a real listing, and a right answer mustn't depend on a guess. |
| **An operator declares a prefix as unlisted.** | Chosen. The list means the same at every size of cluster, and changes only by a command that says what it does. |

The prefix is a `Family` in the table, so carriers and feeds can be added to it. The question to each owner carries the excluded prefixes, so owners with older tables agree. A node that learns of a change while it
lists begins again. Since the remedy needs an operator, the status names it whenever a node has refused a list within a minute.

It was tried on three nodes and a gateway on a busy machine, with 2,000,000 topics under one prefix and 100 others, directly and through the gateway, before and after a split.
Without the family Sarama 1.22 couldn't start. With it, Sarama and aiokafka 0.7 wrote to a member and to an ordinary topic, and `kafka-topics --describe` found the ordinary one.

At first `kcat -L` took 1.8 to 4.8 s, and one call of eight failed at its 5 s. A listing asks one partition at first and widens as they finish, which suits a page but not a short list that must look everywhere.
With all partitions asked at once it took 0.9 to 2.4 s, and all eight calls worked. That was one run of each, under different loads. Each such list still scans every topic at its owner.

## Large requests

Sarama puts all that it has for one broker into one request, up to 100 MiB, and Cleave took 8 MiB. Raising the constant alone would have had three faults.

- One such request would overdraw the memory for all partly arrived requests, and keep every other producer waiting. So they have a pool of their own, and a gateway doesn't count them as crowding.
- A request had 2 s to arrive while others waited, whatever its size. Now each 8 MiB buys that time again.
- The node's thread would copy 100 MiB in one turn. `SlicedAppends` gives it 4 MiB at a time, each when the last is durable, and the connection starts nothing meanwhile, which keeps the order.

A hang-up stops the remaining slices, unless the producer wanted no answer. Sarama then saved 7,500 of 7,500 records in each of four trials, where it had saved as few as 1,077. Three requests of 96 MB at once took
1.9 s directly and 1.6 s through a gateway, and a writer of 100 KB batches beside them waited 0.41 s at worst.

Other requests stay at 8 MiB. They may name only 131,072 topics, which fit unless the names average over 45 bytes or so.

## Idle connections

Of 10,000 idle connections to one node, 1,810 were refused, and so was a new producer. The limit of 8,192 bounds memory: a connection may hold about 100 KB outside every budget. So it stays, and a full port closes
the connection that has been idle longest. Idle means 5 s without a request, so that a group's member, which sends a heartbeat every 3 s, is never chosen, or 1 s if it has only greeted.

A limited token must leave as many connections free as it has. Counting idle ones as free was the first idea, but two tenants could then fill the port by waking theirs. So each admission beyond that rule
closes one of the token's own idle connections, or two of others', and the token comes no nearer to using the port up.

Beside 12,000 idle connections, 100 of 100 writes on new connections succeeded, at a node and at a gateway.
