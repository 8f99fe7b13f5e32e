# After Ctrl-C in the first `cleave up`, that folder never started

Status: fixed.

Found by an independent tester of the operator's tools. The second `up` waited for a store that had never been founded. Once, a process was also left
running without its `pid` file.

**The cause.** A folder with configuration files was taken for a founded cluster.

**The fix.** The file `founding` stays in the folder until the cluster has served, and `up` passes `--found` while it is there. If no process had
begun, the folder is configured anew. A Ctrl-C waits until a started process's id is written.

**The cost.** None.

**The test.** `FirstStepsIT.aSecondUpBringsTheSameDataBack` interrupts its first start.

**What was run.** The tester's script passes, with and without its control.
