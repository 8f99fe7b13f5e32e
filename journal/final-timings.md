# The one-machine workloads beside dd0c27e

The public workloads ran unchanged and at full length, on dd0c27e and on 62df29201 alternately, three times each. Each build used its own lab. The machine was an idle virtual one with 32 cores (AMD EPYC), one disk and OpenJDK 17.
A fresh one was taken for every two or three workloads. Every run is here, in its order.

    ./cleave lab run workloads/hot-split.yaml --report lab-runs/hot-split.json

## What they show

- **`hot-split` misses its targets** of 6 ms, a median of 1.5 ms and 3.5 cores, and is no better than before. Its median is 0.2 to 0.4 ms longer, its pause is about three times as long, and the servers use 1 to 12% more CPU. The split is done sooner.
  In every new run the worst second was the split's own.
- **`big-split` misses 300 ms, and meets 3 s.** The worst second is 25 to 50 times lower. The two builds don't do the same work at the command: Cleave has divided the range unasked before the clock starts,
  so the operator's split moves about 188,000 topics, where the old build's moves 700,000 or more.

## Every run

Every run kept every promise, and none refused an append, left one unanswered or aborted a split. A row of noughts is left out.

| workload | figure | dd0c27e | 62df29201 |
| --- | --- | --- | --- |
| `hot-split` | worst second's p99, ms | 15; 11.6; 21 | 18.7; 13.9; 18.6 |
| | longest wait, ms | 159.7; 20.6; 32.6 | 29.4; 27.6; 33 |
| | median, ms | 2.5; 2.3; 2.3 | 2.7; 2.7; 2.7 |
| | the split, s | 0.60; 0.51; 0.49 | 0.42; 0.34; 0.39 |
| | its pause, ms | 2.7; 3.3; 3.2 | 7.5; 8.7; 10.1 |
| | servers' cores | 6.06; 5.78; 5.98 | 6.15; 6.49; 6.47 |
| | splits done | 1; 1; 1 | 1; 1; 1 |
| `big-split` | worst second's p99, ms | 13,959; 16,908; 16,122 | 561; 533; 317 |
| | longest wait, ms | 17,302; 18,219; 17,170 | 643; 590; 414 |
| | median, ms | 2,245; 3,817; 3,555 | 18.2; 19.8; 17.2 |
| | the split, s | 13.6; 14.9; 14.5 | 1.56; 1.76; 1.22 |
| | its pause, ms | 91.5; 96.6; 50.5 | 70; 64.8; 48 |
| | servers' cores | 3.79; 3.65; 3.68 | 3.78; 3.83; 3.79 |
| | splits done | 1; 1; 1 | 4; 7; 2 |
| | of them unasked | 0; 0; 0 | 3; 6; 1 |
| | healthy nodes evicted | 1; 1; 0 | 0; 0; 0 |
