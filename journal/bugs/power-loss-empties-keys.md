# A power loss soon after `cleave keys` emptied the files that it had written

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** On XFS, 11 files were empty after a power loss 12 s later, among them the authority's key, and the cluster didn't start.

**Cause.** `KeyFolder` renamed its drafts without syncing them.

**Fix.** It syncs the file, its folder, and the parent of each folder that it creates.

**Tests.** It has no test of its own, since showing it takes a file system that can be cut off.
