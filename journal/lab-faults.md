# How the lab makes faults

A fault test is worth something only if the fault really happens, and at the moment that the workload names.

## Hitting a cutover

A cutover lasted 73 to 176 ms in eight splits of a four-node cluster on a busy 32-core machine, and should get shorter.
Starting `kill` or `nft` as a program, or loading classes for the first time, could use up much of that. So the lab
watches the store, chooses its victims while it waits, and strikes by a system call, or through libnftables, both by JNA.

In two runs of eight cutovers each, with other work keeping every core busy, pauses and cuts landed 1 to 9 ms after the
lab had read the commit, and at least 45 ms before the phase ended. Starting programs instead was not measured.

Landing in time is checked afterwards and not assumed. The lab compares the landing with the time at which the
coordinator drew up the commit that ended the phase. That is earlier than the commit itself, so a doubtful case counts as
a miss.

### Without a race

The new hand-over takes a few milliseconds, so the lab would have begun to lose. Four of the build's workloads strike at the cutover.

| option | verdict |
| --- | --- |
| Ask for the split as held, and release it when the fault is aimed. | It holds only before the cutover. And a split that needs its operator afterwards no longer shows that a successor finishes it. It is used only before an `abort`. |
| Stop the coordinator on seeing the commit. | It is the same race. |
| A switch in the coordinator. | Test code would ship, and older builds would lack it. |
| Hold the commit that ends the phase. | It disturbs nothing while the lab wins. But when it loses, the hand-over is over, and only its record is still in the phase. |
| **Keep the store's answer from the coordinator, by a Java agent.** | Chosen. The fault always lands at the phase's start, as it nearly did before. Later moments of a hand-over are left to the simulator and the audits. |

A gate is a file that the coordinator waits at, for 5 s at most. A conversation over a socket was the first design, and proved needless once each split's key was known beforehand.
With the lab itself frozen for 4 s across a cutover, its next fault still landed in that phase. All 18 of the build's workloads were run once with the new hand-over and shedding on, at a load of about 90, and 17 passed.
`store-pause` failed, since its split's intent took 3.5 s on that machine and its traffic ended first. It then passed twice at the same load. The workload had about 3 s to spare, and [now has 19](reviews-of-changed-checks.md#changes-that-came-with-format-level-8).

### After the whole store was paused

A copy goes on while the store is frozen, so the cutover is committed as soon as a coordinator has the lease again, and the
split was done about 0.3 s after that. The lab's own session had been cut off too, and ZooKeeper's client sleeps for a random time
of up to a second before it reconnects. With `workloads/ci/store-pause.yaml` or a variant that was 2 s longer, on a busy machine,
the lab missed the cutover in 3 runs of 12.

The sleep can't be configured, but a new client doesn't begin with it. So while the lab waits for a phase and its session is
disconnected, it opens a new session every 20 ms and reads through the first that connects. It then hit the cutover in 12 runs of 12.
That is a small sample: the old rate would give such a result about one time in thirty. Doing this at every outage was rejected,
because the attempts of a large run's many parts would burden a store that is restarting. A longer session timeout wouldn't help,
since the members elect a leader after the pause and drop all connections.

It later missed once more, on a machine with a load average of 130. The attempts ran one after another, and ZooKeeper's client rests for 100 ms before it reports a refused one, which
is the likely cause. Four now overlap. The workload is unchanged, and we haven't measured how often it still misses.

## Cuts

Each process has a network namespace, with one cable to the lab's own, which routes between them. A bridge was the other
choice, but then every host needs an ARP entry for every other, and Linux's default table fits only 32 such hosts. The lab
itself runs in a new namespace, so there is nothing to clean up and nothing of the machine's to damage.

## Delays

The kernel used for development has neither netem nor nftables' queue statement. A pair of user-space switches for every
host would mean 800 more processes at full size. Instead nftables marks the packets, a routing rule sends them into one
tunnel device, and two threads of the lab write them back when they are due. It is used on every kernel, so there is one
way and it is tested.

The first version lost every delayed packet that was meant for the clients, and no workload showed it, because clients
retry. The kernel matches a packet to a local socket before routing it, and then refuses to forward it; the cure is
`ip_early_demux=0`. `VirtualNetworkIT`, which checks that each kind of fault bites, found it.

## Old disks

A copy of a running process's folder is not what a crash leaves, so the process is stopped while it is copied. Doing that
as the clock starts would add the lab's own pauses to the waits, so it is done at the end of the warm-up.

## Slow machines

At full size the worst waits came from machines that were slow and not dead. Every gain is timed against `dd0c27e`, so these faults had to work from outside the servers' code.
The rejected options were judged by reasoning, and weren't built.

| to take CPU away | verdict |
| --- | --- |
| a cgroup's quota | It needs root and changes the machine. It also stops a process only once its quota is used, so a node that is 25% busy would never feel it, which is the case that was seen. |
| spinning threads on the same cores | The scheduler favours the waking server, and other tests would suffer. |
| **SIGSTOP and SIGCONT** | Chosen. The kernel counts no stolen time for it, so Cleave must notice by its own late timers, as it must in a container. |

The schedule keeps account of the time that it owes, so the share holds to 0.5% even if the lab wakes 4 ms late each time. On `dd0c27e`'s servers at 1,000 appends a second,
a share of 0.5 on the hot owner raised each second's p99 from about 10 ms to 43 to 57 ms.

| to delay syncs | verdict |
| --- | --- |
| device-mapper's delay, or FUSE | They need root, or put every read and write through the lab, also while nothing is wrong. |
| a preloaded library | It would reach RocksDB too, but needs a C compiler wherever the lab runs. |
| ptrace, or seccomp's notifications | Every sync would wait for the lab, and so for its collector, in the whole run. |
| **a Java agent that waits before each sync** | Chosen. While there is no delay it costs one read of mapped memory. It misses RocksDB's own syncs, which no append waits for. |

With 100 ms on every disk, the typical append on `dd0c27e`'s servers went from 7 ms to between 279 and 387 ms.

**The hot targets** go by the load's own last appends. The lease holder's measure is missing while a fault has stopped it, and understates an owner that has fallen behind.
A workload must not fail because Cleave has made relays needless, so a random machine then stands in, and the report says so.

**A split of a hot partition that Cleave has already divided** takes its busiest piece. At the workload's own pace a piece of an eighth would end eight times sooner, and the faults that follow
would strike after it. So the pace is scaled with the piece.
Scaling by the piece's range alone was a wrong guess. A piece's load is lopsided, so its cut moved 233 of about 1,000 topics, and a split that should have lasted 37 s ended after 13. The lab now sets the pace again once it knows the cut.

**With `at_phase`, the hot targets are looked up once a second.** The first version looked after every commit, and missed the cutover in both of its runs, by 5 and 265 ms, on a host with a load of 200.
Other targets missed it once in seven on that host. After the change it struck in time in both runs, but the host was calmer, so the cause isn't proved.

### Kestrel's model on one machine

`noisy-hosts.yaml` should be about as bad on `dd0c27e`'s servers as the real run was. Each variant ran once, on an idle machine of 32 cores. The figures are the worst second's p99 in ms.

| variant | from the command on | before it | the split, s |
| --- | ---: | ---: | ---: |
| **the real run** | **13,566** | **24,379** | 13.6 |
| 12 machines, the hot one losing 4 cores of 8; nodes on all cores, 60,000 a second | 96 | 111 | 0.9 |
| the same, with one core for each node | 1,892 | 5,538 | 1.6 |
| the same, with nothing withheld | 750 | 2,294 | 1.0 |
| one core each, 40,000 a second | 1,458 | 1,614 | 1.8 |
| one core each, 90,000 a second from 1,000 writers | 17,957 | 54,002 | 2.2 |
| the same, with nothing withheld | 6,849 | 13,042 | 1.0 |
| 16 machines, the hot one losing 5 cores; one core each, 60,000 a second | 18,612 | 36,962 | 5.4 |
| **the same at 40,000 a second, which is the file** | **11,141** | **27,656** | 3.5 |

The wrong guess was that the recording alone would do it. A node with cores to spare catches up after each stop, and its p99 is little more than the longest one. It takes an owner that then can't keep up.
Variants that are overloaded with nothing withheld model something else. The file's own rate wasn't run without the recording, but among 12 machines its p99 was 72 to 99 ms while the hot one was calm.
The file evicted one healthy node, and the real run three. It differs in that its typical hot append waits about 5 s and not 1 s, and its split is four times quicker. With 1,000 writers and relays, the lab ran out of its 20,000 sockets.

### Faults among slow machines

The first hand-ins that leave slow copies, bound a log's window, serve before rewriting and pack topics were tried with these faults, by a model that hadn't written them.
The runs had two slow copies, full links, heirs killed in a row, old and empty disks, stock producers and full restarts. All ten kept every promise. Five of them served before rewriting, and two had packed topics.
In three a fault missed its cutover. The host was too crowded for their waits to mean anything.

On an idle machine, 100 ms on every sync made an owner of 18 MB/s fall behind, to waits of 8.3 s within 10 s. On `dd0c27e` it was 8.1 s. [Two causes are known](slow-syncs.md).

## 400 nodes on one machine

A small node had 47 threads and 150 MiB. 400 of them need about 20,000 of Linux's 32,768 default process ids.

The first start of 400 never got to serve in two and a half minutes. Each node that was behind asked the coordinator for
the table several times a second, and each request was answered in full: the coordinator had sent 619 MB, and had a queue
of connections that it found no time to accept. Long answers are now repeated to the same asker ever more rarely
(`LongAnswers`). The next start served after 169 s. Both ran at low priority on a machine that other work kept busy, so
the times say little, and the second was stopped before its traffic began.

Sixty nodes went through a paused coordinator and a full restart with a quarter cut off from the store, and kept every
promise.
