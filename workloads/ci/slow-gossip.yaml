# ../slow-gossip.yaml, sized for the test command.
name: ci-slow-gossip
cluster: {nodes: 6, machines: 3, coordinators: 1, partitions: 24, gossip_delay: 6s}
topics:
  count: 8000
  hot: [{topics: 3000, share: 0.4}, {topics: 1000, share: 0.15}, {topics: 1000, share: 0.15}, {topics: 500, share: 0.1}]
traffic: {rate: 1500, warmup: 2s, duration: 15s, producers: 12, writers_per_topic: 3, new_topics_per_s: 20}
events:
  - {at: 2s, do: split, partition: hot0}
  - {after: 1s, do: split, partition: hot1, ways: 3}
  - {after: 1s, do: split, partition: hot2}
  - {after: 1s, do: split, partition: hot3}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 4}
