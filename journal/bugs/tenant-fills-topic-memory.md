# A tenant's producers took every node's memory, and the reserve for failovers

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** A tenant with 1,000 topics made a new producer for each round of appends. Another tenant's new topics and producers were then refused, and a killed node's partitions found no heir.

**Cause.** Nothing charged a tenant for its topics' producers. They were refused only at two and a half times the node's limit, and then for everybody.

**Fix.** `ProducerMemory` counts each tenant's producers after each topic's fourth. They must leave as much free under the limit as they hold, and without tenants they stop at the limit.
The last of a tenant's room, an eighth of the limit at most, is an allowance that only its own new producers use up. An inheritance renews it.
Groups that belong to no tenant now stop growing when they alone fill the limit.

**Test.** `ProducerMemoryTest`, and `TopicLimitTest.newProducersCannotFillTheHeapEither`, which used to demand that producers may take the reserve.

The tester's script later failed in its set-up. On a secure port its client sent no greeting, so it was [taken for Sarama](../home-nodes.md) and shown one node as every leader. With a greeting it passes, and still shows the bug on 3aceeb6.

**Cost.** New producers are refused sooner, and a tenant that has used up its room may wait a day for its old ones to be forgotten. On a full node the allowances come out of the reserve, and on a nearly full one they can take the last room for new topics.
A node that has used over a quarter of its limit goes over its topics every 20 s. [A later fix](kb21-holes-in-the-reserve.md) limits what the allowances, and each topic's first four producers, take of the reserve.

**Wrong guesses.** Stopping everybody at the limit looked enough. But an heir is often over its limit, and would have refused every writer that restarted after the failover.

The first fix had three faults of its own, which independent testing found. Each now has a case in `ProducerMemoryTest` that fails with that fix.

- It gave an heir an eighth more, but still wanted a tenant to leave as much free as it held. After one kill, heirs at 60% of their limits refused all of a tenant's restarted writers.
- A neighbour's topics could take all the free room. A tenant whose producers held 3% of the limit was then refused new ones.
- It forgot idle producers after 10 minutes while their tenant was short of room, to spare it a day's wait. A failover or a neighbour could set that off in a topic with five producers,
  and a retry was then stored twice. A refusal is better than a wrong answer, so that is gone.

A review asked for the check that a flooding tenant is still refused minutes later, and that failed: one more producer got in, once. The first sweep found a producer from before the counting began,
and took it for an inherited one. Only a sweep after an adoption now adds what it finds to an allowance.
