# A tenant's producers took every node's memory, and the reserve for failovers

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** A tenant with 1,000 topics made a new producer for each round of appends. Another tenant's new topics and producers were then refused, and a killed node's partitions found no heir.

**Cause.** Nothing charged a tenant for its topics' producers. They were refused only at two and a half times the node's limit, and then for everybody.

**Fix.** `ProducerMemory` counts each tenant's producers after each topic's fourth. They must leave as much free under the limit as they hold, and without tenants they stop at the limit.
An heir gets an eighth more, for writers that restart. A tenant that nears its share has its idle producers forgotten after 10 minutes, so that it isn't locked out for a day.
Groups that belong to no tenant now stop growing when they alone fill the limit.

**Test.** `ProducerMemoryTest`, and `TopicLimitTest.newProducersCannotFillTheHeapEither`, which used to demand that producers may take the reserve.

**Cost.** New producers are refused sooner, and a retry that is over 10 minutes old can be stored twice while its tenant is short of memory, as in a topic with 5,000 producers.
A node that has used over a quarter of its limit goes over its topics every 20 s. Each topic's first four producers, groups' offsets and indexes [can still grow into the reserve](kb21-holes-in-the-reserve.md).

**Wrong guesses.** Stopping everybody at the limit looked enough. But an heir is often over its limit, and would have refused every writer that restarted after the failover.
