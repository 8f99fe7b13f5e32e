# Freeing the clients of a frozen process

**The problem.** When a node's process freezes, its partitions have heirs within a second. But the kernel keeps its connections open, and Kafka's protocol gives no other node a way to interrupt a client.
So direct clients waited for their whole timeout, which is 30 to 60 s by default. Independent testing found that killing the process after 1.5 s cut a wait of 12 s to 1.7.

## Options

| option | verdict |
| --- | --- |
| Kill the process. | It may hold copies and a member of the store, healthy nodes are evicted too, and only some deployments restart it. Nothing is killed. |
| A thread inside the process closes the sockets. | SIGSTOP and a safepoint stop that thread too. |
| Let the kernel do it, with keep-alives or a queued shutdown. | The kernel answers keep-alives itself, and a stopped process's queued operations stop with it. |
| Destroy the sockets from outside, as `ss -K` does. | It takes `CAP_NET_ADMIN`. |
| Give a helper a copy of every socket. | Each close would then wait for the helper, and so would the clients of a node that has crashed. |
| **A helper borrows the sockets only once the process is silent.** | Chosen. `pidfd_getfd` needs only the right to trace the process, and costs nothing before. |

The helper that waits is a shell, which gets a byte five times a second. A JVM for each node would take about 30 MB all the time, so the shell starts one only when it is needed.

## Details that mattered

- **A reset, and not a shutdown.** Connecting a socket to no address also drops what is unread. So a process that wakes can't act on a request that its client has repeated elsewhere.
  A connection whose client has hung up is left alone, since a producer with `acks=0` would lose what it has sent.
- **New connections are reset too.** The kernel goes on completing them, and Java's client may choose that very node to ask for metadata. Making the port refuse them is possible, but it would stay shut if the helper were killed.
- **`NewLeaders` took such a port for one that holds batches,** and so would have withheld the heir from a plain librdkafka producer for 10 s. That was found by reading. Its probe now waits 50 ms for a reset.
- **The shell counts rounds and reads no clock,** so a pause of the whole machine resets nobody.
- **It doesn't ask whether the node has been evicted.** That would need the cluster's keys and TLS in a JVM that has 0.3 s to start. It waits for `node.timeout` instead. If the node keeps its partitions after all, as when the store is away,
  its clients have seen what a crash shows them: a producer without idempotence may repeat or fail what was under way, and one with `acks=0` loses what was unread.

- **A process that has died keeps its pipes until its memory has been freed,** which can outlast the timeout. A run's folder couldn't be deleted after 30 nodes had stopped, perhaps since a helper had started and unpacked its library there.
  The shell now starts none once the process has lost its program, and a server that stops ends its shell first.

## Measurements

`workloads/extra/librdkafka-waits` froze an owner's process for 12 s, among 12 nodes on a machine that ran nothing else. Each row is one run.

| build | the longest wait of two producers and a reader, s | records repeated or out of order |
| --- | --- | ---: |
| before | 12.6 to 13.0 | 144 |
| after | 1.75 | 0 |

On a crowded machine with five nodes it was 1.7 s, and three records were repeated, as after a crash. At a load average of 120, Java's producer waited 2.2 s.

## What it can't do

A machine, a container or a control group that is frozen as a whole has its helper frozen too. Docker's default profile forbids the call without `CAP_SYS_PTRACE`, and the helper then says so and ends.
Where Yama restricts tracing, the server names the helper as its tracer. No machine with Yama was at hand, so that hasn't been run.

The lab's tests stop a server together with its helper, so that they still see a process wake to old connections. `SentinelIT` and a workload's pause of a process stop it alone.
