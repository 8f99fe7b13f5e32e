# ../bad-disks.yaml, sized for the test command.
name: ci-bad-disks
cluster: {nodes: 4, machines: 4, coordinators: 1, partitions: 16}
topics:
  count: 4000
  hot: [{topics: 3000, share: 0.8}]
traffic: {rate: 1000, warmup: 3s, duration: 45s, producers: 4, replayed_topics_per_s: 5}
events:
  - {at: 1s, do: split, partition: hot0, topics_per_s: 300}
  - {at_progress: 0.5, do: kill, target: source, for: 1s, disk: old}
  - {at: 10s, do: kill, target: store_leader, for: 1s, disk: old}
  - {at: 20s, do: kill, target: destination, for: 1s, disk: empty}
  - {at: 26s, do: kill, target: store_follower, for: 1s, disk: empty}
  - {at: 38s, do: restart_all, for: 1s}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 1}
