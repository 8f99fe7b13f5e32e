# The one-machine workloads beside dd0c27e

The public workloads ran unchanged and at full length, on dd0c27e and on 62df29201 alternately, three times each. Each build used its own lab. The machine was an idle virtual one with 32 cores (AMD EPYC), one disk and OpenJDK 17.
A fresh one was taken for every two or three workloads. Every run is here, in its order.

    ./cleave lab run workloads/hot-split.yaml --report lab-runs/hot-split.json

## What they show

- **`hot-split` misses its targets** of 6 ms, a median of 1.5 ms and 3.5 cores, and is no better than before. Its median is 0.2 to 0.4 ms longer, its pause is about three times as long, and the servers use 1 to 12% more CPU. The split is done sooner.
  In every new run the worst second was the split's own.
- **`big-split` misses 300 ms, and meets 3 s.** The worst second is 25 to 50 times lower. The two builds don't do the same work at the command: Cleave has divided the range unasked before the clock starts,
  so the operator's split moves about 188,000 topics, where the old build's moves 700,000 or more.
- **`unasked` misses 50 ms by far,** though it is 11 to 20 times lower than before, run by run. Cleave made 59, 42 and 108 moves besides its splits, and five of the splits in each run came before the clock started.
- **`stock-hot-split` misses 30 ms, and is worse than dd0c27e in two runs of three.** It is also far worse than the 42 to 74 ms that earlier builds of this series had, and the cause isn't known.
  Cleave moved load by itself in all three. The first run had 26 moves, and a second of 795 ms ten seconds before the command. In the second, an unasked split came 3 s before the operator's, and the worst second 2 s after that.
  The third had an unasked split in the warm-up, and was 11 s behind before the command. Readers' worst seconds were 420, 1,819 and 9,372 ms, against 422, 354 and 330. The next step is to time it with relief off.
- **`quick-failover` misses 300 ms,** and keeps the workload's own limit of 600. Its longest wait is up to a quarter shorter, its median 0.5 ms longer, and it takes 8% more CPU. Its split is paced.

**The host disturbed the new build's third runs of `unasked`, `stock-hot-split` and `quick-failover`.** The cores waited 698 s for the host's during those three together, against 2 to 33 s in every other such group.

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
| `unasked` | worst second's p99, ms | 13,631; 9,503; 12,386 | 688; 627; 1,130 |
| | longest wait, ms | 14,942; 9,961; 13,042 | 959; 725; 1,384 |
| | median, ms | 2,130; 619; 676 | 21.4; 18.7; 33 |
| | its pause, ms | -; -; - | 87.3; 148; 582 |
| | servers' cores | 5.08; 5.50; 5.29 | 8.03; 7.82; 7.91 |
| | splits done | 0; 0; 0 | 23; 18; 29 |
| | of them unasked | 0; 0; 0 | 23; 18; 29 |
| `stock-hot-split` | worst second's p99, ms | 399; 328; 311 | 381; 1,786; 9,306 |
| | longest wait, ms | 420; 498; 320 | 897; 1,819; 11,796 |
| | median, ms | 22.4; 22.4; 33.8 | 18; 14.5; 36.1 |
| | the split, s | 0.65; 0.59; 0.58 | 0.46; 0.33; 0.59 |
| | its pause, ms | 17.6; 5.8; 7.1 | 22.4; 21.6; 139 |
| | servers' cores | 14.5; 14.6; 12.9 | 12.2; 14.2; 12.1 |
| | splits done | 1; 1; 1 | 1; 2; 2 |
| | of them unasked | 0; 0; 0 | 0; 1; 1 |
| `quick-failover` | worst second's p99, ms | 424; 426; 457 | 408; 360; 344 |
| | longest wait, ms | 453; 461; 492 | 453; 412; 379 |
| | median, ms | 2.7; 2.7; 2.7 | 3.3; 3.2; 3.2 |
| | the split, s | 13.4; 13.2; 13.4 | 12.7; 12.7; 12.7 |
| | its pause, ms | 5.8; 4.7; 5.9 | 17.8; 6.8; 8.8 |
| | servers' cores | 6.99; 7.01; 6.92 | 7.62; 7.59; 7.49 |
| | splits done | 1; 1; 1 | 1; 1; 1 |
