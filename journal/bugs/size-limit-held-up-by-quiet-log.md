# One quiet node switched the size limit off for up to an hour

Status: fixed.

An independent tester of the storage found it. Disks held 388 MiB under a limit of 64 MiB.

**The cause.** A node ended its ledger for the limit only when its own disk grew. A quiet log's open ledger had an entry in every file of the other
disks.

**The fix.** A disk whose oldest entries can't go yet writes into their chain how far it needs them released. The writer then ends its ledger and
checkpoints (`ChainRequests`). Nothing younger is dropped meanwhile.

**The cost.** Each writer reads its chain once a second under a size limit. A disk grows for a few seconds while it waits for the writer. It waits
longer for a checkpoint of more than an eighth of the limit, a writer that is cut off from the store, or a log that can't be closed, and may fill
meanwhile.

**The tests.** `SizeLimitTest.nothingYoungerGoes…`. The tester's script passes on real processes, with and without its control.
