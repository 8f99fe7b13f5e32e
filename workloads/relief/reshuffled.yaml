# Ten minutes of uneven traffic whose busy topics change every five seconds. Nothing should move.
name: reshuffled
cluster: {nodes: 6, partitions: 96}
topics: {count: 20000}
traffic: {rate: 6000, duration: 10m, sizes: {50: 1.0}, zipf: 1.0, reshuffle_every: 5s}
expect: {moves: 0}
