# Keeping up when every sync is slow

With 100 ms more on every sync, an owner of 18 MB a second fell behind by 9 s within 10 s (`workloads/extra/slow-syncs.yaml`). No move helps, since every log has the same disks. Each figure is one run.

| guess | what was seen | worst second, ms |
| --- | --- | ---: |
| | Appends waited in their clients and in the node's sockets, and hardly in its queue. | 9,830, 9,634, 9,830 |
| The log takes what slow disks need for a backlog, so only 512 KB of large requests are let in for each write. A busy log never times a write with nothing ahead of it, so it now uses its window's probes for that. | A unit test shows this fault, but mending it gained nothing by itself. | 9,372, 9,437 |
| | A trace then showed 4 to 5 MB under way, and writes of 400 to 500 ms, which is about 1 MB for each sync. | |

The thread that syncs also reads the writers' sockets. So between two syncs it probably gets only what the kernel's buffers held, and begins the next before more has come.
