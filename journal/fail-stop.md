# Exiting when a thread fails

A process that has lost a thread looks alive and does only some of its work. Cleave's answer has always been to exit, since
a failover and a restart are well tested and a half-dead process is not.

## The problem

An independent review failed one `fdatasync` of a bookie. The node's thread threw, as it should, but the process lived on
and `/livez` said 200. We had installed the JVM's default handler of uncaught exceptions, and ZooKeeper's
`NIOServerCnxnFactory` replaces that handler with one that only logs. That class is loaded only by a store member without
TLS, and the lab always gave store members processes of their own. So the layout of the deploying guide was the one layout
that no test ran. The build now runs it, with and without TLS.

## Options

| option | verdict |
| --- | --- |
| install our handler again after ZooKeeper has started | It mends this library in this version, and leaves a gap at the start. |
| give each of our threads its own handler | Every new thread has to remember it, and libraries' threads get none. |
| **start everything inside a thread group** | Chosen. The JVM asks a thread's group before the default handler, threads inherit their group, and nothing global is involved. |

## Relatives

A handler hears only of exceptions that reach the top of a thread. Looking for failures that don't, we found these.

- **Threads that libraries let end quietly.** ZooKeeper gives each of its threads a handler that logs, its election
  listener gives up after three errors, and Netty catches whatever ends an event loop. `Watchdog` checks once a second that
  the long-lived threads are still there. It knows them by name, because most are out of our reach in any other way, and
  `AllRolesIT` fails if a name no longer matches a thread.
- **A node thread that is stuck.** It was evicted, and then stayed that way. The watchdog now posts it a task. After 10 checks
  without an answer `/livez` says 503, and after 60 the process exits with the thread's stack. It counts checks and not
  seconds, so a process that was paused as a whole is not mistaken for a stuck one. Only unit tests have exercised this.
- **A store member whose sync failed.** With one `EIO` injected into its transaction log, a stock member stepped down and
  was leading again 0.3 s later, on a log that may have had a hole. It now exits. A disk that fails every write
  had always ended the process, which is why our first experiment, with a limit on file size, showed no difference.
- **A periodic task that throws** is never run again. The store's purge of old files could have ended in that way.

## What we had wrong

The watchdog's first list included the log's writing thread. The first all-roles run ended a healthy process with it: a lease
holder has such a thread too, under the same name, and closes it when its term ends. That is the price of going by names. The
thread is off the list, and its loss is still fatal, since the node's next write to a stopped event loop throws.

## Limits

- An exception inside one task of a Netty event loop is logged, and the loop goes on. So is one inside a future's callback.
- A coordinator thread that is stuck, rather than dead, wasn't noticed [until later](bugs/kb15-stuck-coordinator.md).
- A process without the coordinator role has no admin port, and so no `/livez`.

## The same mistake in the client

A client that had no file descriptors left treated each failed connection as a node that was down, and retried in silence.
The lab, with 700 producers on 30 nodes, waited for four minutes and then blamed the cluster. The client now tells such a
failure apart by whether a socket was opened at all, since the error's text depends on the locale. It keeps retrying, because
descriptors may come free, but it logs the cause, tells its listener, and adds the cause to its timeouts. The lab ends its
run at the first report, with exit code 2. We didn't have the lab predict the need as producers times nodes, since that would
refuse workloads whose producers don't write to every node.
