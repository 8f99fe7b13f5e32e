# A group catches up without pause, and checks every byte, while its owners and their bookies split, freeze, die and are cut off.
name: catch-up-faults
cluster: {nodes: 5, machines: 5, partitions: 20}
topics:
  count: 2000
  hot: [{topics: 1000, share: 0.9}]
traffic:
  rate: 2000
  warmup: 3s
  duration: 45s
  producers: 4
  client_settings: {request.timeout.ms: 2000}
  backlog: {megabytes: 600, topics: 700, members: 2, for: 44s}
events:
  - {at: 4s, do: split, partition: hot0}
  - {at: 8s, do: pause, target: bookie, for: 2s}
  - {at: 13s, do: kill, target: source, for: 3s}
  - {at: 22s, do: cut, target: destination, for: 3s}
  - {at: 30s, do: kill, target: bookie, for: 2s, disk: empty}
expect_at_least: {splits_done: 1, backlog_records: 600000}
