# Ten minutes of uneven traffic that stays as it is. Nothing should move.
name: steady
cluster: {nodes: 6, partitions: 96}
topics: {count: 20000}
traffic: {rate: 6000, duration: 10m, sizes: {50: 1.0}, zipf: 0.7}
expect: {moves: 0}
