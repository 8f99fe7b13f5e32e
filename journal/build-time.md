# A quicker build, and failures that explain themselves

**The problem.** The full build took 22 to 27 minutes on 32 cores, and every change waited for it. Most cores were idle for most of that time,
because fault tests mainly wait for timeouts and for their workloads to end. And when a test failed, the reason lay in a server's log, on a machine that might be gone.
The aim was a build of under 15 minutes within 40 GiB, with no test dropped, shortened or retried.

## Running more at once

Each row is one run of `mvn verify` on 32 cores. Other builds shared the machine during the last two. Memory is the peak of the proportional set sizes of all the
build's processes, sampled every few seconds. The resident size would count a ZGC heap three times.

| | until the lab's processes start | the lab's processes | in all | memory |
| --- | --- | --- | --- | --- |
| before: unit tests one class at a time, and the lab's three | about 7.5 min | about 15 min | 22.5 min | not measured again |
| six classes at a time in every module, leaving out `WorkloadsIT` | 3.9 min | 7.7 min | 11.6 min | 35.3 GiB |
| the same with all tests, `WorkloadsIT` divided, the longest first, and 1 GiB of heap for Maven | 3.6 min | 9.5 min | 13.1 min | 30.5 GiB |

**Six at a time** is one class for every five cores, so two cores still run one. The build takes 13,000 s of CPU, which is seven minutes of all 32 cores. It comes in bursts, as clusters start
and audits run, and the load average passed 100 in both runs. More classes at once were not tried: they would gain a minute or so, but come close to
40 GiB and hold more nodes up for longer than their timeout of 1 s. Maven's own heap had grown to over 3 GiB while compiling, and stayed that large during the tests.

On an otherwise idle machine, all of `.ci/run` took 14 min 33 s, of which installing the tools took 75 s and `mvn verify` 13 min 18 s. So there is little to spare.

Beside several other builds, at a load average of 100 to 300, the same build passed in 23 minutes. Held to two cores that other work also used, it ran one class at a time, and took 83 minutes and 5.4 GiB.
One test failed there, which is the first row of the last table below.

**`WorkloadsIT` is now four classes**, since Failsafe shares out whole classes and this one took 520 s. The workloads and their assertions are the same. JUnit could
have run its methods at once instead, but those clusters would have come on top of the six.

**The longest classes start first**, so that the build ends with classes of a few seconds and not with one of three minutes. Failsafe's `balanced` order does that, but from a file that it writes itself, which a
fresh clone lacks. So the durations are checked in, and Failsafe gets a copy. Stale durations cost only time.

**Maven's `-T` was not used.** Each module needs the one before it, apart from `client` and `server`, and `client` takes 15 s.

**What running at once could have broken.** The log's unit tests asked the kernel for a free port, closed it, and gave it to a bookie. With six JVMs, another could take it in between.
That was found by reading. They now claim ports outside the kernel's range. Three classes wrote to fixed folders, `FirstStepsIT` needs port 9092, and its test of the demo
took any other demo's processes for its own. So these could not be repeated several at once. They now use their own folders, and `.ci/stress` gives each run its own network namespace.

## Explaining a failure

A JUnit extension, which no test has to name, adds the servers' warnings, errors and reasons for closing connections to each failure.

| question | chosen | instead of |
| --- | --- | --- |
| How are the logs found? | JUnit's factory for `@TempDir` notes every folder, and they are searched after a failure. Standard error is tapped for servers in the tests' own JVM. | A list kept by `LocalCluster`, which would miss the clusters that a child process starts: all workloads and drills. |
| Where does the text go? | Into a suppressed exception, so it is printed with the stack trace and saved in the XML report. | Standard output, where six classes write at once, and which the unit tests send to files. |
| How is it bounded? | A message that differs only in its long numbers is kept once, with a count. The logs share 60,000 characters, and each keeps its latest messages. | The last lines of each log, where a flood of one warning hides its cause. |

It leaves out all other `INFO` lines. For those, most tests keep their folder after a failure.

## What repeating the tests found

Most of the newer test classes were run ten times each, five or six runs at once, on an overloaded machine. No test was changed because of a failure.

| test | failed | cause | mend |
| --- | --- | --- | --- |
| `FaultReportsIT` | once, on two cores | A store member exited during an election. ZooKeeper's check of whether a peer is reachable reads a map twice, and the connection ended in between. | The members no longer run that code. |
| `FirstStartIT` | once | ZooKeeper warned when the slowest founder needed a snapshot, which is harmless. | That class logs only errors. |
| `FirstStartIT` | 1 run of 10 after that | `TableFeed` warned that the store was out of reach, just after it had connected. The read had probably begun before the store had a quorum. | It now goes by whether the process was new when the read began. |
| `KafkaOracleIT` | 2 runs of 10 | A list of groups lacked one, with no error. A restarted node answered before the partitions of its earlier life had heirs. | It now tells the client to ask again. `GroupListingTest` fails without that, and 10 runs of 10 then passed. |
| `FirstStartIT` | 1 run of 10 | ZooKeeper logged an error when a member replaced a connection for votes, which is harmless. | That class's log is off. The one error that mattered there, a port that is taken, has a message of Cleave's own. |
| `FirstStartIT` | 1 run of 30 | The first lease holder skipped its first snapshot, because the nodes took over a second to confirm the store. | The snapshot waits for them. |
| `FirstStartIT` | 1 run of the same 30 | Member 2 won the first election just as member 1 changed its vote to member 3. It then waited 10 s for followers. | Founders vote again, up to ten times, unless the highest id has won. Without that limit, an independent review blocked that member's votes and the store was never founded. Giving that member a second's head start instead failed in two other ways in 36 runs, though at a load average of 100. |
| `FirstStartIT` | 1 run of 40 | A member gave up on a JVM's first TLS handshake after 500 ms, and the asker warned that it couldn't understand it. | A hang-up counts as no answer. 70 runs of 70 then passed, at a load average of about 70. |
| `FirstStartIT` | 1 run of those 36 | A client that reset its connection before it had authenticated was reported as using the wrong protocol. | The node just closes it. |

Ten runs are too few for a test that demands a silent log from four busy processes: each of the last five causes showed only once. On a machine that is starved enough,
the store's timeouts will still fire, and say so.
Every class that starts processes and was added since `504c91a` has passed ten runs of ten. Of the older ones, only `FirstStepsIT` and `LabRunIT` were repeated.

## Checking everything that isn't in the seven modules

Nothing compiled `comparison/`, nothing linted the scripts, and two planted bugs had stopped applying. `.ci/lint` now does all three. It found two unquoted variables that were meant to be split, and the
comparison needed its late fields declared to NullAway. The two refreshed patches are found by the log's simulation at seeds 22 and 9.

The formatter's and Error Prone's settings moved to a parent of their own, `checks/pom.xml`. Letting `comparison/` and `interop/` inherit the root instead would have forced Cleave's versions of Netty and
ZooKeeper on programs that must run with the libraries that they were released with. `FutureReturnValueIgnored` is still off.

All of `.ci/run` took 18 min 20 s and 18 min 44 s on 32 cores, beside other work. In the first, the lab took 11.9 minutes for 3,981 s of classes, `server` 3.6 and `core` 1.7. So about a minute is left for new tests.
The cheapest gain in sight is `InterruptedProceduresTest`, which alone takes 114 s of `server`'s time and could be divided.

The frozen data folders, 1.4 MB that only `DataFolderIT` opens, left the release archive when it passed its limit again.

The release archive has reached its limit of 70 MB: at 9d392df4 it was 8 KB over, and the build failed. Leaving out a jar of annotations that only a compiler reads made a little room. The next growth needs more, and BookKeeper's unused libraries are the place to look.
Those turned out to be needed by the lab's stock bookies. Leaving out Snappy's and JNA's libraries for other platforms took the archive from 69.9 to 66.2 MB instead.

## Eight at a time

The unit tests now start with their longest classes too, and eight classes run at once on 32 cores. In one run, `server` then took 2 min 40 s instead of 3 min 59 s.
Beside other builds and clusters, at load averages of 100 to 165, two whole builds took 24 and 20 minutes, and four tests failed:

| test | cause | mend |
| --- | --- | --- |
| `KafkaOracleIT` | It took the status for healthy before the lease holder had noticed its kill. | It waits for the node's new incarnation. |
| `DataFolderIT` | A rebalancing move had given the partition another id. | It looks the id up again. |
| `ControlPlaneIT` | It counted a starved node's eviction from the cluster's start, before its own fault. | It counts from the fault on. |
| `BookKeeperIT` | The cutover came late, so two faults that are meant to be apart hit two bookies of one ledger. Closing it then waits, as documented. | None. It can recur on a machine that is starved as badly. |

## Shorter tails

At af9bb1b the whole of `.ci/run` took 24.6 minutes: `core` 5.0, `server` 3.6 and the lab 13.4. The first two ended on single classes. `SelfManagementTest` played its 150 seeds on one thread, in 250 s,
and `InterruptedProceduresTest` its five procedures in turn, in 168 s. Both now run those at once, with the same seeds and steps. `server` runs twelve classes at a time, and `core` uses the parallel collector.
`core` then took 4.1 minutes and `server` 2.5. The lab's tests use every core, so six cores of other work made each about a fifth slower.

`SecondSiteIT` failed once at a load average of 290, when a starved node was evicted in the middle of a creation. It plays no fault, so it and `MigrationIT` evict nobody.
`BookKeeperIT` failed once because a stock bookie ended itself with an `ArrayIndexOutOfBoundsException` in its own `WriteCache`. Every promise held. By the trace it is BookKeeper's own race between an add and a flush. It wasn't reproduced, and can recur.

## Where the cores go

The machine's CPU use was sampled every 15 s through one whole build, while other work compiled on six of its 32 cores. The lab's tests with processes took 14 minutes at 92%, and `server`'s tests under 2 at 81%.
In another build `core`'s tests used 94 to 99% for over 3 minutes. Only compiling and checking leave the cores idle, for about 3 minutes in all at 30 to 40%.
So running more classes at once, or two modules' tests side by side, would gain little, and would starve the tests that have timeouts. Nothing was changed.

What could shorten the build is less CPU for each process that a test starts. Neither an archive of shared classes for those, nor leaving the second compiler out of short tests, has been tried. The latter would test code that isn't compiled as it ships.
