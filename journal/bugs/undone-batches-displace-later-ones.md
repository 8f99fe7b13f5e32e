# After a restore and then an accepted loss, batches that the restore had undone displaced later ones

Status: fixed.

**Found by** the simulation of losses, in one of 300 seeds, while it was run with [continued logs](../serve-before-rewriting.md). Those play no part in it.

**How it showed.** A kept topic gave up its offsets 145 to 159 as lost, although their entries were whole.

**Cause.** A restore had taken the topic back to offset 143, and a log from before it still had other batches at 143 and 144. A later loss took the entries just before those, so the search for what was left
could prove their life only at its end. It added them then, out of turn, and what is added later counts. They displaced the real 143, and the index node for 144 to 159 with all that it led to.

**Fix.** A batch that is added out of turn displaces nothing that lies in a later log or entry.

**Test.** `RemainsCollectorTest.aBatchThatARestoreUndidDoesNotDisplaceTheLaterUseOfItsOffset`.
