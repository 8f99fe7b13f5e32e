# Restarting quickly

## The question for several machines

At full size, half of the nodes served again 22 s after a full restart, and the machines were busy throughout. How much of that comes from the compilers, from clients that knock before anything is served, and from repair?
It depends on eight cold JVMs and a thousand writers' connections sharing eight cores, so an eighth of Kestrel's machines should answer it: six of 8 cores, and four of 4 for the load.

## What was tried

`workloads/extra/restart-48.yaml` gives each of 48 nodes Kestrel's topics, appends and writers. The runs followed each other on the same machines, with f905b61 and the new hand-over switched on, and each kept every promise.
The hosts withheld 2 to 5 of the 68 cores. The processes were down for 2 s. "Shut" means the three changes under [what ships](#what-ships), which weren't timed apart.

| compilers | shut | half and 90% serve after, s | the longest wait, s |
| --- | --- | --- | ---: |
| as shipped: four threads at nice 10 | no | 15.0 and 22.1; 13.9 and 18.0 | **52.7; 53.5** |
| the same | yes | 10.8 and 15.5 | 41.2 |
| at the usual priority | no | 15.8 and 17.7 | 42.2 |
| that, with the optimising one's thresholds twelve times as high | no | 13.3 and 15.2 | 24.0 |
| **the usual priority, two threads, and profiling put off** | **yes** | 11.6 and 12.8; 8.7 and 11.7 | **30.8; 28.6** |
| that, with thresholds four times as high | yes | 8.6 and 9.8 | 27.9 |
| that, without the thresholds, and with the optimising one alone at nice 19 | no | 13.6 and 16.6 | 28.4 |
| the same | yes | 9.3 and 11.7; 8.6 and 15.8 | 25.4; 36.2 |
| no optimising compiler at all | no | 10.3 and 12.4 | 23.9 |

In the second of each pair with a shut port, and with the fourfold thresholds, the port opened when the node served. In the others it opened when the partitions had been passed back, and the clients then slowed the replay.

**The low priority was the largest cause.** It applies to the quick compiler too. The compilers ran on 8 cores and waited for 110, so the backlog was worked off by the interpreter. It had been chosen for a split on a busy machine, and stays for nodes that have cores to themselves.

Two guesses were wrong. Lowering only the optimising compiler was expected to be best, and it gained nothing that these runs can show, so we spared ourselves the native call. And we had taken the port's 46 to 81 cores for waste, but part of that
is the warming of code that must happen anyway. Higher thresholds and no optimising compiler restart best, but they would leave a split's destination, or every node for good, on slower code.

## What ships

- `conf/one-core.options` has the compilers' new settings.
- A restarted node's port stays shut until it serves (`Opening`). A socket that listens and doesn't accept would be cheaper for clients, but their requests would grow old in the kernel, and some are harmful when late.
- Its first ledger goes to nodes that are known to be back. Before, half of the logs had to roll again at once.
- Repair waits for the failovers, for 30 s at most. At full size it had made 6,000 writes to the store in the 20 s in which they were committed.

## What is in the way of 15 s

A JVM takes 5 to 6 s to start when eight share the machine, and half of the nodes serve after 9. The backlog then drains at only two to three times the usual rate, since the code is cold and each node has a thousand connections to accept.
Even without the optimising compiler the longest wait was 24 s. One node to a machine would do an eighth of that work.

The start's check of every writer's chain, a cache of classes, and a clean restart while a zone is down haven't been worked on.
