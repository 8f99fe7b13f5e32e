# Running under an orchestrator

Independent testing found three things that no StatefulSet could do: give each process its own file, give `--found` once and never again, and wait for `cleave status` between restarts.
[The manual](../docs/operating/kubernetes.md) has what was built. No container engine was at hand, so only processes have run it.

| question | option | outcome |
| --- | --- | --- |
| variables | `CLEAVE_NODE_ID` | Not built. Kubernetes makes `CLEAVE_KAFKA_PORT=tcp://…` for a service called `cleave-kafka`, and with such strangers a typing error couldn't be refused. The prefix is `CLEAVE_CONF_`. |
| founding | `--found` on every start | Not built. With the volumes missing it begins an empty cluster at the old addresses. |
| | `--found` with a last date | Not built. A clock would decide whether. |
| | a call to the running members | Built. The permission lives only in memory, so no restart inherits it. |
| readiness | `/readyz` waits for the whole status | Not built. One fault would make every pod unready, and a problem such as too small a heap would block the restart that mends it. |
| | a probe that runs `cleave status` | Not built, for the same reasons, and it starts a JVM every few seconds. |
| | `/rollz`, which asks the lease holder about redundancy alone, until its first yes | Built. The process shows its own voucher, so it needs no token. |

`OrchestratorIT` founds three secure processes, splits, and then kills and wipes each in turn under a writer, going only by `/rollz`. It takes under a minute on a machine with room.

`LogSimulationTest` rolls a restart too, mostly onto empty disks, beside splits and kills. It waits by a model of `/rollz` around the shipped count of copies. Without that count, 13 of the first 82 seeds fail.
The endpoint itself, its part about the store's members and founding by a call aren't simulated, since those members and the admin API are outside the simulators. Only `OrchestratorIT` runs them.
