# The events that the other workloads leave out: cuts, delays, losses, an abort and a new node.
name: ci-bad-network
cluster: {nodes: 4, machines: 4, coordinators: 2, partitions: 16, lease: 3s}
topics:
  count: 4000
  hot: [{topics: 3000, share: 0.8}]
traffic: {rate: 1000, warmup: 2s, duration: 35s, producers: 4, writers_per_topic: 2}
events:
  - {at: 1s, do: split, partition: hot0, topics_per_s: 50}
  - {at_phase: intent, do: slow, target: destination, for: 3s, delay: 30ms, loss: 0.02}
  - {after: 2s, do: abort}
  - {after: 0s, do: add_node}
  - {after: 3s, do: split, partition: hot0, topics_per_s: 150}
  - {at_progress: 0.2, do: cut, target: source, from: coordinator, for: 4s, one_way: true}
  - {after: 5s, do: cut, target: coordinator, from: store, for: 5s}
  - {after: 2s, do: cut, target: node, from: clients, for: 2s, one_way: true}
  - {after: 5s, do: cut, target: machine, for: 4s}
  - {after: 5s, do: pause, target: clients, for: 1s}
expect: {splits_aborted: 1}
expect_at_least: {splits_done: 1, splits_aborted: 1}
