# A store whose disks took 1.9 s for a sync never elected a leader

Status: fixed.

Found by reading, and then shown on three separate processes with a library that delays every sync in the store's folders. After the leader was killed, there was no new one within a minute.

**The cause.** A follower has 10 s to save its leader's tree and epoch. That took seven syncs, since it synced three folders after each change of an epoch.

**The fix.** The two outer folders are synced only the first time after they are opened, which leaves five.

**The cost.** None. Members still drop each other after 2 s of silence, so a store needs disks that sync in less than that.

**The test.** `MemberSyncsTest` counts the folders that a change of epoch syncs, and fails without the fix.

**What was run.** With syncs of 1.4 s an election took 24 s before the fix and 16 s after it. With 1.9 s it took 21 s after the fix. Each was run once.

Two related leads were no bugs. With quick disks and loopback, an election that sent a store of 49, 98 and 148 MiB took 0.9, 1.4 and 2.0 s. A member whose disk stays full doesn't
retry in a tight loop: its process logs the error and exits.
