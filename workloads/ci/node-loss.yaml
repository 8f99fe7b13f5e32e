# ../node-loss.yaml, sized for the test command.
name: ci-node-loss
cluster: {nodes: 5, machines: 5, coordinators: 2, partitions: 20}
topics:
  count: 6000
  hot: [{topics: 4000, share: 0.9}]
traffic: {rate: 1000, warmup: 2s, duration: 40s, producers: 4, writers_per_topic: 2}
events:
  - {at: 2s, do: split, partition: hot0, topics_per_s: 200}
  - {at_progress: 0.1, do: pause, target: source, for: 4s}
  - {at_phase: cutover, do: kill, target: destination, for: 2s}
  - {after: 8s, do: split, partition: busiest, topics_per_s: 400}
  - {after: 1s, do: kill, target: store_leader, for: 3s}
  - {at: 35s, do: kill, target: machine}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 2}
