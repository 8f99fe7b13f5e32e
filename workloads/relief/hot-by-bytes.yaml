# A quarter of a partition's topics have nearly all of its bytes, while another partition has more appends.
name: hot-by-bytes
cluster: {nodes: 6, partitions: 24}
topics:
  count: 6000
  hot:
    - {topics: 2000, share: 0.3, sizes: {50000: 1.0}, focus: 0.25}
    - {topics: 2000, share: 0.5}
traffic: {rate: 4000, duration: 20s, zipf: 0.5, sizes: {100: 1.0}, deleted_topics_per_s: 50}
events:
  - {at: 5s, do: split, partition: busiest}
expect: {largest_child_byte_share: 0.6, splits_aborted: 0}
# Only the right partition, cut by its bytes, leaves one child with most of the appends.
expect_at_least: {splits_done: 1, largest_child_share: 0.7}
