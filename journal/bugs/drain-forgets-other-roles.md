# A drain said that a process could be switched off, although it was a member of the store

Status: fixed.

An independent tester gave the lead. On separate processes, `cleave node drain 1 --wait` said "can be switched off" of a process that was also one of three store members. Doing so to two such processes would stop the store.

**The cause.** A drain moves only the node's partitions and copies, and its message spoke of the whole process.

**The fix.** The message, the command's help and the runbook say that a store member or a coordinator in the same process has to be replaced first. They always say so, since the table doesn't record a process's roles.

**The cost.** None.

**The test.** `OperatorIT` expects the sentence.

**What was run.** The same command on separate processes, before and after the fix.
