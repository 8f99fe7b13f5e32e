# A dense cluster

## The question

The next target is 120 nodes in three zones, with 10 million topics, 2 million appends and 1 GB a second. `workloads/dense.yaml` is a quarter of it.
One machine of 32 cores holds a fifth of that quarter, but only a fifth of its hot partition, and with no relays, no network and one disk.
Only more machines can say whether an owner carries 250,000 topics and 100,000 appends a second from 2,500 producers, what its four-way split costs, and what breaks first.
The smallest cluster that answers this is the workload's own: 30 machines of 8 cores for the nodes, with 3 for the control plane and 13 for the load.
