# A one-way cut between each pair of roles, in each direction, while a split is under way.
name: ci-one-way-cuts
cluster: {nodes: 4, machines: 4, coordinators: 2, partitions: 16, lease: 3s}
topics:
  count: 4000
  hot: [{topics: 3000, share: 0.8}]
traffic: {rate: 1000, warmup: 2s, duration: 60s, producers: 4, writers_per_topic: 2}
events:
  - {at: 1s, do: split, partition: hot0, topics_per_s: 40}
  - {after: 1s, do: cut, target: source, from: destination, for: 3s, one_way: true}
  - {after: 4s, do: cut, target: destination, from: source, for: 3s, one_way: true}
  - {after: 4s, do: cut, target: destination, from: coordinator, for: 3s, one_way: true}
  - {after: 4s, do: cut, target: coordinator, from: source, for: 3s, one_way: true}
  - {after: 4s, do: cut, target: source, from: store, for: 4s, one_way: true}
  - {after: 2s, do: cut, target: store, from: destination, for: 4s, one_way: true}
  - {after: 5s, do: cut, target: coordinator, from: store, for: 5s, one_way: true}
  - {after: 7s, do: cut, target: store, from: coordinator, for: 5s, one_way: true}
  - {after: 7s, do: cut, target: store_leader, from: store, for: 4s, one_way: true}
  - {after: 6s, do: cut, target: store, from: store_leader, for: 4s, one_way: true}
  - {after: 5s, do: cut, target: clients, from: source, for: 2s, one_way: true}
  - {after: 3s, do: cut, target: destination, from: clients, for: 2s, one_way: true}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 1}
