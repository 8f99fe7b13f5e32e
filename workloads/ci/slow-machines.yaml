# Each kind of slow machine, and a split of what an earlier one left of hot0. For relays it needs --setting relay.above=1.
name: ci-slow-machines
cluster: {nodes: 5, machines: 5, coordinators: 1, partitions: 16, stolen_cores: ../stolen-cores-2.csv}
topics:
  count: 4000
  hot: [{topics: 3000, share: 0.9}]
traffic: {rate: 1000, warmup: 3s, duration: 20s, producers: 20}
events:
  - {at: 1s, do: starve, target: hot_relay, for: 2s, share: 0.5}
  - {at: 2s, do: slow_disk, target: hot_copy, for: 3s, delay: 100ms}
  - {at: 3s, do: split, partition: hot0}
  - {at_phase: done, do: starve, target: hot_machine, for: 3s, share: 0.7}
  - {after: 1s, do: split, partition: hot0, topics_per_s: 600}
  - {after: 2s, do: slow_disk, target: hot_owner, for: 2s, delay: 50ms}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 2}
