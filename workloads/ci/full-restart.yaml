# ../full-restart.yaml, sized for the test command.
name: ci-full-restart
cluster: {nodes: 4, machines: 4, coordinators: all, partitions: 16}
topics:
  count: 6000
  hot: [{topics: 4000, share: 0.7}]
traffic: {rate: 1000, warmup: 2s, duration: 30s, producers: 4, writers_per_topic: 2}
events:
  - {at: 2s, do: split, partition: hot0, topics_per_s: 250}
  - {at_progress: 0.6, do: restart_all, for: 1s, cut_from_store: 0.25, cut_for: 15s}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 1}
