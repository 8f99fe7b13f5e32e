# ../stalled-coordinator.yaml, sized for the test command.
name: ci-stalled-coordinator
cluster: {nodes: 4, machines: 4, coordinators: 3, partitions: 16, lease: 3s}
topics:
  count: 6000
  hot: [{topics: 4000, share: 0.9}]
traffic: {rate: 1000, warmup: 2s, duration: 25s, producers: 4, writers_per_topic: 2}
events:
  - {at: 2s, do: split, partition: hot0, topics_per_s: 150}
  - {at_progress: 0.2, do: pause, target: coordinator, for: 5s}
  - {at_phase: cutover, do: pause, target: coordinator, for: 5s}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 1}
