# Surplus copies filled every disk under a size limit

Status: fixed.

**Found by** an independent tester of the core.

**How it showed.** Six nodes had the size limit that the runbook advises. Each was drained and undrained in turn, and writing went on. All six disks filled, nothing more was deleted, and appends stayed refused. No record was lost.

**Cause.** [An earlier fix](dry-run-misses-returning-disk.md) left out of the limit the copies that repair had made again elsewhere, and nothing else deletes those. Every disk was full while the bytes that counted were under the limit.

**Fix.** A disk that is full counts its surplus copies again, unless its node is drained. It begins a pass within a second of becoming full, which the tester pointed out could otherwise take 15 minutes. The dry run names the absent nodes, for which that could happen.
Deleting only the surplus would keep more records, but it could race with a repair that is bringing the same ledger back, and would leave that copy incomplete.

**What it costs.** When such a disk fills, its oldest records go from every copy until it is under the limit, although the other disks may have room.
Writers avoid a disk for 5 minutes after it was full, so for a while the cluster keeps fewer records than would fit.

**Tests.** `SizeLimitTest.aDiskThatSuchCopiesHaveFilledGetsItsRoomBack` fails without the fix. `theFullDiskOfADrainedNodeCostsNoRecords`, `PassScheduleTest` and `SizeDryRunTest` check the rest.

**What was run.** The tester's script, once. It appended all its 1,200 MiB after the drains.
