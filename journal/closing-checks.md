# The closing checks of the work on correctness

Each check had four parts: [a record of every client](record-of-every-client.md) under faults, the 220 scripts that independent testing had written for b7274e2, 5ad369d and 3aceeb6, two large runs, and a timing against 3aceeb6.
The scripts aren't in this repository. [Some were replaced](reviews-of-changed-checks.md), and [a patch](patches/replaced-scripts.patch) shows how, but for the lines that found their rigs.

## On cee4b517

The record passed for 24 clients, and its checker caught all 263 planted faults. Of the scripts, 216 were clean. `gateway-tier-strands-clients` and `many-topics-lock-clients-out` showed their known issues.
`founding-interrupted` and `one-damaged-snapshot --lagging` missed their set-up's timing, and had been clean on 12b429ec. The original `migrated-group-skips`, which doesn't follow the guide's new steps, still showed.

`three-failures` passed. `kestrel-one-machine.yaml` kept every promise and limit. Its restart took 130 s, its split was done 32 s after that, and its longest wait was 170 s. Those were 118, 35 and 160 s on 3aceeb6.
An earlier run, on 1326875, had 141, 33 and 182 s, and missed `recovery_s` with 206 s against 120.

The timing was of 384cd3f8, which differs only in `cleave mirror`. Each commit ran three times, alternately, and the host was noisy in two runs of the newer.

| | 3aceeb6 | 384cd3f8 |
| --- | --- | --- |
| hot split, worst second's p99, ms | 8.8, 10.0, 10.9 | 19.8, 11.7, 12.7 |
| the whole run's p99, ms | 7.1, 6.9, 7.0 | 8.7, 7.1, 7.8 |
| median, ms | 2.6, 2.6, 2.7 | 3.0, 2.5, 2.8 |
| servers' cores | 6.3, 5.8, 6.1 | 5.8, 6.1, 6.6 |
| cold catch-up on one partition, MB/s | 430, 407, 413 | 490, 507, 441 |
| on 5,000 topics, MB/s | 129, 118, 98 | 119, 122, 114 |
| the same, bytes read from disk for each delivered | 1.6, 1.7, 1.7 | 2.2, 2.3, 2.5 |

A full build of that commit then failed on another machine, for [a bug](bugs/idle-node-misses-full-disks.md).

## On 4d2738d3 and 942e6f89

The record, the scripts and `three-failures` ran on 4d2738d3, beside a full build. The later commit changes only how a mirror's batches are repacked, and the notes of `cleave mirror copy`.

The record passed for 24 clients, and its checker caught all 263 planted faults. Of the scripts, 217 were clean, and the same two showed their known issues. `store-zone-goes-unnoticed` couldn't be played, because one store member didn't answer the status. Why it didn't isn't known.
`families/load` passed with 368,159 sends, and `combined/load` with 104,962. `three-failures` passed, and its split was done 23 s after the restart.

`kestrel-one-machine.yaml` ran alone on 942e6f89, and kept every promise. Its restart took 128 s, its split was done 34 s after that, and its longest wait was 170 s. **It missed `recovery_s`, with 194 s against 120.** That figure has now been 206, 40 and 194 s, and nobody has looked for the reason.

The timing was of 34504b97. Each commit ran three times, alternately. The host was busier in the runs of 3aceeb6, one of which missed its limit for bystanders, so the newer commit looks better than it is.

| | 3aceeb6 | 34504b97 |
| --- | --- | --- |
| hot split, worst second's p99, ms | 16.4, 18.3, 16.9 | 12.8, 11.7, 8.4 |
| the whole run's p99, ms | 8.8, 10.4, 7.6 | 7.6, 7.1, 7.1 |
| median, ms | 2.7, 3.8, 2.8 | 3.0, 2.6, 2.9 |
| servers' cores | 5.9, 6.5, 6.5 | 6.7, 6.2, 6.3 |
| cold catch-up on 5,000 topics, MB/s | 97, 85, 124 | 116, 122, 119 |
| the same, bytes read from disk for each delivered | 1.8, 1.8, 1.6 | 2.2, 2.5, 2.4 |
| on 5,000 topics with Cleave's client, MB/s | 604, 623, 656 | 574, 630, 661 |
