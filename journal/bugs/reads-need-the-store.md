# While the store was away, records from before a restart couldn't be read

Status: fixed.

Found by an independent tester of storage. After a rolling restart the store was killed, and half of the topics couldn't be read from their start.

The cause, the fix, its cost and its tests are those of [the same bug after a move](reads-need-store.md). This tester's script was run too, with and without
its control.
