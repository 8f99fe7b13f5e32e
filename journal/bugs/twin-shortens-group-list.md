# A list of groups could be short if another lister had the same name

Status: partly fixed.

**Found by** reasoning about [the design](../listing-groups.md).

**How it shows.** A client heard of the nodes while the lowest was down, and so doesn't ask it. The others give it no groups, because a client with the same host, token and id has asked the lowest.

**Cause.** Any such call in the last 10 s excused every node, however often.

**Fix.** A call now excuses each node once (`ListCalls`). The client must therefore come between its twin's requests, and do so at every node that it asks.

**The second fix.** A twin that has asked the lowest node asks the others too, at once or right after that answer. So a node that has seen every lower one away in the last 15 minutes holds its empty answer for 250 ms.
If a further request under that name finds no call to excuse it, both get every group. That costs each direct list 250 ms at that node, and the twin may see each group twice.

**Why the rest can't be fixed.** A request for groups has no field that tells two calls apart. In one run a client asks the lowest node and then node 1. In the other it asks the lowest and stalls, and its twin asks node 1. All servers have seen the same bytes.
If node 1 gives no groups, the twin's list is short. If it gives them all, librdkafka and kafkajs show each twice in the first run. If it fails, no list works for 15 minutes after each restart.
For the same reason a node that can't learn whether the lowest has answered must risk a repeat or a gap, and failing is no way out, since librdkafka forgets one node's error when another answers later. It risks the repeat.
A gateway gives the whole list in one answer, and has neither fault.

**Tests.** `GroupSharesTest.aClientThatDoesNotKnowOfTheListerIsNotTakenForItsTwinWhoseCallIsOver` and `norForATwinInTheMiddleOfItsCall` show the fixes, and `norForATwinThatStallsAfterAskingTheLister` and `aClientThatAsksTheReturnedListerLast…` are expected to fail.

Known issue: Soon after the lowest node's restart, a direct list of groups can be short if another client on that host, with the same `client.id`, stalls for over 250 ms in the middle of its own. librdkafka and kafkajs can show a group twice around a restart. List groups through a gateway.
